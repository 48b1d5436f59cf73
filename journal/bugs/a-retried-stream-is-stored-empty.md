# A streamed put that its client tries again replaces the object with nothing

Kind: lost data. Status: fixed. Found by: a tester of clients.

**How it showed.** `curl --retry 3 -T -` to a presigned link got one 503, and sent what was left of its input, which was nothing. That got 200, and the old and new values were both gone. Python's `requests` with a generator did the same.

**Cause.** A body in HTTP's chunks was accepted with neither a length nor a digest, so nothing could show that it was short. The client shares the blame, but such a pipeline worked until its first fault.

**Fix.** Such a body gets 411. One with a signed hash, `Content-MD5` or a checksum still needs no length.

**Elsewhere.** Parts take the same path. `aws-chunked` bodies, forms and XML must declare their lengths.

**Test.** `test_a_body_with_neither_length_nor_digest_may_be_the_rest_of_a_stream`, in `crates/cairn/tests/s3/dialects.py`.

**Cost.** `curl -T -` to a presigned link no longer works. Send a file.
