# A rename destroys its object if a proxy that speaks HTTP/1.0 stands before the balancer

Kind: lost data. Status: fixed. Found by: a tester of clients.

**How it showed.** A plain nginx stood before `deploy/nginx.conf`, and a node was killed after a copy's early `200`. obstore and s3fs reported a rename as done, and neither key existed.

**Cause.** [The earlier fix](a-cut-long-copy-looks-complete-over-http-1-0.md) judged by the last hop. The answer was in chunks, which the hop before turned into a body that ends with its connection.

**Fix.** An early answer declares a length of 8 KiB, and is filled with spaces (`s3/src/keep_alive.rs`). [The options](../what-no-node-can-see.md).

**Elsewhere.** Gets and all other XML have lengths already.

**Test.** `a_copy_whose_node_dies_is_cut_short_behind_a_proxy_that_speaks_http_1_0`. A test in `long_copy.py` demanded the chunks, and now demands the length. That in `keep_alive.rs` now expects the filling.

**Cost.** 8 KiB for a copy that takes over 10 s. After 11 hours the spaces run out, and a copy is silent.
A proxy that flushes only answers of unknown length now holds the spaces back, unless it is told not to buffer. A long copy may then time out.
