# Calls between nodes

A get is two calls and a put five or more, so at the target rate the cluster makes over half a million
calls a second, next to gigabytes of object bytes. They have to be encrypted, and a thumbnail must not
wait behind a video.

Figures are from `cargo run --release -p cairn-net --example throughput`: one peer over loopback, two
threads at each end, a 64-byte header, 2 s a row. Each is the median of three runs, with the variants
alternating, on a 32-core AMD EPYC virtual machine that other builds were using (load 7 to 8). CPU is for
both ends together. Runs of one variant differ by up to a third, so only large differences mean anything.

| | calls/s | MB/s | p50 µs | CPU µs a call |
|---|---|---|---|---|
| 1 caller | 8,600 | | 116 | 126 |
| 16 callers | 103,000 | | 154 | 15 |
| 256 callers | 553,000 | | 455 | 4.0 |
| 64 callers, 16 KiB each | 104,000 | 1,700 | 604 | 22 |
| 8 callers, 1 MiB each | 1,300 | 1,360 | 6,240 | 1,290 |

## One write for all that has queued

The cost of a call is the cost of waking a thread and of a system call, divided by the number of calls
that share them: 126 µs alone, 4 µs in a crowd. One task owns each end of a connection, takes the whole
queue on each turn, and hands it to rustls as one vectored write.

| 256 callers | calls/s | CPU µs a call |
|---|---|---|
| One record and one write for each frame | 53,000 | 47 |
| **All that has queued** | 553,000 | 4.0 |
| The same, yielding to other tasks first to gather more | 615,000 (407,000 to 632,000) | 2.4 |

Yielding saved CPU in a crowd (12.6 against 15.5 µs at 16 callers), but cost a lone caller 152 µs against
126. A node of a large cluster spreads its calls over 150 peers, so most of its connections have a lone
caller most of the time. We do not yield. The same arithmetic says where the next gain lies: in fewer
wake-ups for a lone call, not in larger batches.

A step encrypts or reads at most 256 KiB, and a turn now has [several](bugs/puts-starve-on-a-node-short-of-processors.md). With 64 KiB, calls of 16 KiB ran at 1,040 MB/s against 1,700;
calls of 1 MiB did not differ.

## Two connections, not priorities within one

One small caller, while eight others send 1 MiB each:

| | p50 µs | p99 µs |
|---|---|---|
| On the same connection | 4,840 | 8,700 |
| **On its own** | 108 | 207 |

Cutting large frames into interleaved fragments, as HTTP/2 does, was rejected without being built: the
kernel's socket buffers hold megabytes, in order, whatever we do above them. QUIC was rejected by
reasoning too, for its cost in CPU for each packet.

## Decided by reasoning

- **Raw public keys derived from the secret**, and no certificates. rustls has no external pre-shared
  keys. A derived certificate authority would add X.509 and validity periods, so that a wrong clock could
  split a cluster whose protocol otherwise never depends on one.
- **The server sends heartbeats; the client does not ping.** A ping would queue behind up to 64 MiB of
  requests, which at 200 Mbit/s is longer than the 2 s after which a peer counts as down. A server that is
  receiving, or owes a reply, can always say so.
- **Silence is counted in timer beats.** A process that wakes from SIGSTOP finds every deadline passed, and
  by the clock would declare all of its peers dead before reading what they had sent.
- **A peer that is down is redialed in the background**, and calls fail at once meanwhile. If a call made
  the dial, then behind a partition one call in every backoff would hang for 2 s.
- **rustls is driven directly.** It asks its reader for a few KiB at a time, so an adapter needs a large
  buffer for each connection, and a node of 1,000 has 4,000 of them. Ours is one for each thread.

The tests found no bug in this crate. They run over real sockets, through a relay that freezes, counts
and damages connections.
