# An overloaded node closes connections where it should answer `SlowDown`

Kind: hang or crash. Status: fixed. Found by: not recorded.

## How it showed

With about 1,000 clients and objects of about 1 MiB, up to 4% of the requests ended with a closed connection and no answer. In one run that we traced, 28 connections were reset under a put, and 13 were closed just as a request was sent.

## Cause

Memory for bodies was short, and the node had evicted 452 connections. The socket of such a connection failed at once, both ways.

- An upload that had paused for 0.1 s got no answer.
- One that had been refused was still charged for its read buffers while the rest of its body was discarded. If it was evicted for them, the reset could overtake the answer.
- Idle connections kept up to 0.5 MiB of read buffers each, which is much of why memory was short. They were evicted first, some as their next request was on its way.

## Fix

A connection that is evicted for memory for bodies can read no more of a request, but may send a short answer if that needs no waiting. An upload gets `SlowDown`. Then the connection gives its buffers back and discards what
still comes. It counts among the port's connections until it closes, and can be evicted as one. While over half of the memory is used, a connection whose buffers have grown is closed with its answer.

With the same load no connection was reset, and none of 14,932 requests went unanswered once the overload was 8 s old. Before that, 18 did. They seem to have met connections that had been idle since memory was ample.
The node still closes those, as HTTP allows, and still cuts off a download that is not being read.

## Test

`test_an_upload_that_loses_its_memory_is_told_to_slow_down` and `test_no_idle_connection_is_left_to_be_evicted_for_the_buffers_of_its_upload`, in `crates/cairn/tests/s3/attacks.py`.

## Cost

While over half of the memory for bodies is used, a client must connect again after each large upload. An evicted connection may stay open for 5 s more.

Attacked: 200 clients sent plain, chunked and form uploads with pauses, whose bodies were made of valid requests. All 2,546 that were evicted got `SlowDown` and none of those was stored.
The other 2,665 were stored intact, no part of a body was taken for a request, and boto3 saw no error. This was not tried over TLS.
