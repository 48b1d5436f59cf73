# Behind HAProxy, a failed upload after an empty one looks stored

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

`aws s3 mv` of a folder with empty files exited with 0 and lost files when a node died. With no fault, the request after an empty or a refused put hung for a minute.

## Cause

botocore 1.43 keeps a status that came in place of `100 Continue` for its connection's next upload. Our defence was `Connection: close`, which ends only the hop to the proxy.
After a refusal, HAProxy also goes on waiting for the body, and takes the next request for it.

## Fix

An empty body gets its `100 Continue` (`port/src/listener.rs`). hyper has no way to send one, so the socket sends it with its next flush.
`deploy/haproxy.cfg` closes the client's connection after a refusal of a request with `Expect`, and the manual asks that of every balancer. [Why the node does not](../what-a-client-is-told.md).

## Elsewhere

The listener serves both ports and comes before shedding, so no empty request goes without. Shed uploads are refusals like any other. The other uses of `Connection: close` concern only their own hop. nginx answers `Expect` itself.

## Test

`test_an_empty_body_gets_its_100_continue` in `bad_input.py`, which replaces half of the test of `Connection: close`, and `WithNoFault` in `front_doors.py`.
A test with boto3 alone passed without the fix, as botocore 1.45 no longer has the flaw.

## Cost

One more write to the socket for an empty put with `Expect`, which now keeps its connection. Behind HAProxy, a new connection after each refused upload.
