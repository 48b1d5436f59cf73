# Behind a proxy that speaks HTTP/1.0, a node that is killed during a long copy seems to acknowledge it

Kind: lost data. Status: fixed. Found by: a tester of real clients.

## How it showed

deltalake and pyarrow renamed a large object through nginx with its default settings. The node was killed 11 s into the copy. The client deleted the source, and both keys gave 404.

## Cause

HTTP/1.0 has no chunks, so the body of the early `200` ended when the connection did. nginx passed it on as a complete answer, and the clients did not demand a result in it.

## Fix

Only HTTP/1.1 gets an early `200` (`s3/src/frontend.rs`).

## Test

`test_http_1_0_gets_no_early_answer` in `long_copy.py`.

A second tester killed the node behind nginx during renames by deltalake and pyarrow. Nothing was lost.

## Cost

Over HTTP/1.0, a copy that outlasts the proxy's patience (60 s in nginx) fails with the proxy's error. Have the proxy speak HTTP/1.1.
