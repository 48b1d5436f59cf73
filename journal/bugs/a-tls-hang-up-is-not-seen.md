# Over TLS or through nginx, a write that its client has closed undoes a later one

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

A node was paused. A client gave up on a write, and wrote the key through another node. When the first node resumed, the old write won: over TLS with Python's asyncio, and through nginx with puts of a few MB.

## Cause

asyncio sends `close_notify`, and holds its FIN back until that is answered. The node looked only for the FIN. And nginx misses a FIN that lies behind a body which it is still streaming.

## Fix

Whenever a write asks for its sender, the node also feeds what lies in the socket to TLS, and asks that whether the session has ended (`port/src/clients/transport.rs`).
If a further request lies in between, it looks at the last record in the socket without decrypting it. `deploy/nginx.conf` buffers requests.

## Elsewhere

The admin port has the same listener. HAProxy passes a `close_notify` on when it ends TLS.

## Test

`the_end_of_a_tls_session_is_a_hang_up`, and `AbandonedLong` in `front_doors.py`.

## Cost

No further system call unless bytes are unread. nginx needs disk space for uploads over 256 KiB, takes them in before their signature is checked, and keeps the client waiting while it passes a whole body on. [Timings](../what-a-client-is-told.md#cost).

## What is left

An nginx that is made to end TLS does not pass a `close_notify` on: with 1.22, an abandoned delete removed a later put. Our file does not end TLS, and the manual says to end it elsewhere.
That is [the known issue](an-abandoned-write-undoes-a-later-one.md#what-is-left) of a proxy that keeps its connection open. A node also misses a padded `close_notify` of TLS 1.3, if it lies behind a pipelined request and no FIN follows.

This fix [took a short record for a hang-up](a-short-tls-record-is-taken-for-a-hang-up.md), which is mended.
