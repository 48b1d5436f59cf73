# A stranger exhausts a node's memory with slow requests to STS

Kind: security. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** 64 connections sent `POST /` a byte at a time, with no key. 490 KiB of body took a node from 43 to 2,051 MiB, and under a limit of 3 GiB it aborted.

**Cause.** `assume_role` collected the body's frames by itself. Each frame of one byte kept a read buffer of 8 KiB alive, and none of it was charged.

**Fix.** It reads through `Payload`, like every other body, which copies what comes and charges for it.

**Elsewhere.** No other code of the S3 port collects a request's frames. The admin port's JSON is collected so, but only after its token has been checked.

**Test.** `test_requests_for_credentials_come_a_byte_at_a_time`, in `crates/cairn/tests/s3/attacks.py`.

**Cost.** One copy of at most 8 KiB. `AssumeRole` can now get `SlowDown` from a node that has no memory for bodies.
