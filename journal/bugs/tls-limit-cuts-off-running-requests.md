# With TLS, the limit on connections cuts off requests that are running

Kind: security. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

Twelve writes waited for slow peers while idle connections reached the limit. All twelve were closed with no answer. Without TLS, none was.

## Cause

A connection's account was kept beneath TLS. tokio-rustls reads on until the socket has no more, and then gives its data. So the connection counted as waiting for its client while the node worked.

## Fix

The account is kept above TLS (`port/src/clients/socket.rs`). The handshake counts as a head, and a flush that has to wait counts as waiting.

## Elsewhere

The bound on the growth of hyper's read buffer also lay beneath TLS, where it saw only TLS's own short reads. It moved with the rest.

## Test

`test_a_request_that_the_node_is_working_on_is_not_cut_off` in `crowds.py`. That file, `attacks.py`, `settings.py` and `slow_reader.py` now run with and without TLS.

## Cost

One indirect call for each read and write. [Timings](../what-a-client-is-told.md#cost).
