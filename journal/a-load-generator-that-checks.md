# A load generator that checks every byte, and is not the bottleneck

**The problem.** We expect to serve over 100,000 requests a second from 16 cores, and the load has the other 16. It must also
verify every byte while keys are overwritten and deleted under it, or a fast wrong store would win.

**The client** is a few hundred lines of HTTP/1.1 on `httparse`, with one single-threaded runtime a core. An SDK, or `hyper`'s
client with its task and channels for each connection, was ruled out by reasoning alone: they also retry or buffer, and a
history needs to know whether a request's last byte was sent. Signing keeps all that changes once a second, down to a half-fed
HMAC.

Measured against a throwaway in-memory server, with `thumbnails`, 6 threads and 256 clients, on a machine with a load average
near 27 of 32: **227,900 operations/s on 4.4 cores, or 19 µs each.** Other runs gave 72,350 (22 µs), 146,264 (23 µs, under
`perf`) and 282,510, as the neighbours came and went. `perf` put 70% of the time in the kernel's loopback TCP, 2.4% in making
bytes and 2.2% in SHA-256, so there is little left to win in our code. By extrapolation 16 cores offer 700,000 a second. The open
loop costs more: 6 threads were saturated at 190,672 a second, with 2,048 connections in use. The report prints the load's own
cores so that this is seen.

**Bodies.** A checksum of each body cannot say *which* put a get should be compared with when several overlap. A real random
generator would cost more than the rest of a request. So a body is a 64 KiB table of noise, XORed with a new mask every 4 KiB,
and the first mask is an invertible function of the put's number and size. A body names itself in its first word, and is then
checked as it streams. No word repeats, which a test checks, so there is nothing for a compressor or deduplication to find.

**Deletes that pick evenly, without gets that miss.** If deletes removed random keys, Zipf's hottest rank would sometimes be
empty, and a tenth of the gets would be cheap 404s. Instead a new object takes over a rank drawn evenly, and the thread's next
turnover deletes the object that it displaced. Gets still race those deletes, and the live count is steady by construction.

**Timers.** Tokio's timer has a grain of 1 ms and rounds up. With latency counted from the intended start, that would be charged
to the store, and is more than a cached get takes. The open loop sleeps on a `timerfd`. At 2,000 a second its p50 against the
in-memory server was 0.26 ms.

**Unsigned payloads by default.** SDKs leave bodies out of the signature over TLS, and a SHA-256 of every byte on both sides would
measure the hash. `--sign-payloads` turns it on, and the report says so.
