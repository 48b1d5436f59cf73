# Through an nginx that speaks HTTP/2, a retried stream is stored empty

Kind: lost data. Status: open. Found by: a tester of the fix for streams behind nginx.

**How it showed.** With `ssl http2` added to `deploy/nginx.conf`, `curl --retry 3 -T -` got one 503 and then 200, and the object had no bytes. The shipped file has no such listener.

**Cause.** HTTP/2 has no `Transfer-Encoding`, so nginx [does not say](nginx-gives-a-spent-stream-a-length.md) that the length is its own.

**Attempts.** None. The header could be set from the absence of the client's length.

**Test.** None yet.
