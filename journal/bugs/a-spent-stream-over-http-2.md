# Through an nginx that speaks HTTP/2, a retried stream is stored empty

Kind: lost data. Status: fixed. Found by: a tester of the fix for streams behind nginx.

**How it showed.** With `ssl http2` added to `deploy/nginx.conf`, `curl --retry 3 -T -` got one 503 and then 200, and the object had no bytes. The shipped file has no such listener.

**Cause.** HTTP/2 has no `Transfer-Encoding`, so nginx [does not say](nginx-gives-a-spent-stream-a-length.md) that the length is its own.

**Fix.** `deploy/nginx.conf` also sends the header for a request in HTTP/2 or 3 that has no `Content-Length`. HTTP/3 was not tried.

**Elsewhere.** The file dropped that header if a proxy before it had sent it. It now passes it on.

**Test.** `a_spent_stream_is_not_stored_through_an_nginx_that_speaks_http_2`, and `test_a_body_with_no_length_needs_a_digest` in `front_doors.py`.

**Cost.** Over HTTP/2 too, a body with no length needs a digest, and may have 16 MiB.
