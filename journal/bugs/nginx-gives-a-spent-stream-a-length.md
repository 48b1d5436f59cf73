# Through nginx, a stream that is tried again is still stored empty

Kind: lost data. Status: fixed. Found by: a tester of the fixes for clients.

**How it showed.** After one 503, `curl --retry 3 -T -` replaced an object with nothing, and got 200.

**Cause.** nginx [now buffers requests](a-tls-hang-up-is-not-seen.md), and so gives each body a `Content-Length`. [The 411](a-retried-stream-is-stored-empty.md) never applied.

**Fix.** `deploy/nginx.conf` sends `X-Forwarded-Transfer-Encoding`, and the node then treats the body as one with no length. To refuse in nginx would have repeated the list of digests there.

**Elsewhere.** HAProxy passes chunks on. The manual asks the header of any balancer that joins them.

**Test.** `test_a_body_with_no_length_needs_a_digest` in `front_doors.py`, through both balancers and over TLS.

**Cost.** One look at a header for each put. A body with no length is limited to 16 MiB through nginx, as it is without.
