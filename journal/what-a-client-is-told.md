# What a client is told, and what only a balancer can get right

Real clients lost data though the register was right: [mc](bugs/mc-takes-a-late-error-for-a-result.md), [HAProxy](bugs/haproxy-hides-connection-close.md), [nginx](bugs/nginx-repeats-a-write.md) and [TLS](bugs/a-tls-hang-up-is-not-seen.md).
Users have other balancers, so each fix belongs in the node if it can be there. Only the chosen options were built. The others were judged by reasoning.

## A failure after the early 200

| Option | Verdict |
|---|---|
| No early answer | A copy that outlasts its client's timeout could never succeed. |
| Interim answers (1xx) until the real status | Not every client and proxy passes over many of them. |
| **A whole `<Error>` with a date that mc cannot parse** | It keeps the code. We first guessed that it mends only one client. It misled none of 22. |
| Cut the connection after a whole `<Error>` | A streaming parser stops at `</Error>`, and never meets the cut. |
| Leave the XML open, and cut | Built first. We guessed that every client handles what looks like a crash, and [two do not](bugs/a-cut-copy-misleads-the-aws-cli.md). |
| Leave the XML open, and end the body | Built second. Most clients fail in their parser, but [two take that for no error](bugs/open-xml-misleads-s3fs.md). |

A client that never reads the body is misled by all but the first.

## Room for a copy

A copy that does not fit alone was already refused at its first window. To reserve room on the disks would take a new message and a lease, and would not spare us late failures, which have other causes.
So a coordinator counts only its own copies. A copy that is refused asks once more when those before it have been judged, so that one hopeless copy does not take a small one with it.

## What stays with the balancer

- **A repeated write.** It is byte for byte a client's own second request within the same second, or a second use of a presigned URL. No node can tell them apart.
- **A hang-up that is not passed on.** The node sees nothing.
- **The body of a refused upload.** The node could ask for it and discard it, but that is up to 5 GiB from a stranger. An answer without a length might make a proxy close, but hyper sends one only as HTTP/1.0.
  A status that is kept from a refusal is never a success, so this loses nothing.

`proxy_next_upstream off` alone would fail writes at a node that is known to refuse connections. So nginx's tries go through `error_page`, where `$upstream_bytes_sent` says whether a node has seen anything.

## Tests that cannot fail by chance

`front_doors.py` lets any request fail under a fault, and judges only whether what a client was told is true. We guessed that load with kills would catch the repeated delete, and it did not.
So each fault is also staged: the test sends a request until `ss` shows it unread in the paused node's socket. A first version skipped when the balancer had taken the node out, and so passed on the old nginx file.

## Cost

One client, one run each, at a load of about 130 on 32 cores. The old node is a release build and the new one a dev build, so these show only that nothing is many times dearer.

| Before / after | Put of 4 KiB | Get of 4 KiB | Put of 32 MiB | Get of 32 MiB |
|---|---|---|---|---|
| Node's processor time, ms | 1.28 / 1.63 | 0.22 / 0.20 | 125 / 143 | 29 / 16 |
| The same with TLS | 1.24 / 1.40 | 0.21 / 0.25 | 129 / 143 | 26 / 36 |
| Median through nginx, same nodes, ms | 5.0 / 7.9 | 0.5 / 0.7 | 483 / 414 | 300 / 157 |
