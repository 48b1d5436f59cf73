# Acknowledging a put: two round trips, and what is owed to the third replica

All figures are from `cairn dev` with three nodes, on a machine that others were loading heavily (load average 100 to 130 on 32
cores). Each variant ran twice, in turn with the others. Counts can be trusted; tail latencies mostly cannot.

## Why not one round trip

We looked for a way to skip the version query: guess a high version, send it with the bytes, and ask again only if a replica
has a higher one. By reasoning it fails. The guess may be applied at one replica, be read, and be overwritten; the second
attempt then brings the value back. The query stays. It is answered from memory, and a small object travels with its commit, so
a small put is five calls: two votes and three commits (a test counts them).

## "Received" is a question, not a second answer

A put may be acknowledged once two replicas have flushed it and the third has *received* it. A call has one answer, so the
choices were to give the transport early acknowledgements, to wait for the third flush, or to ask the third store whether the
version is in its log. We ask, after about a millisecond, and again at doubling intervals. The replica needs no state for it, and
the answer is the store's own, so a write that could still fail for lack of room is never counted.

On the `hdd` profile, 12 disks, `thumbnails` at 600 requests a second, latency of puts in ms:

| | p50 | p99 |
|---|---|---|
| Two flushes and nothing more (unsafe; the floor) | 13.7, 16.3 | 31, 62 |
| Ask the third (shipped) | 16.3, 19.6 | 55, 79 |
| The same, in two more runs that differed only in how gets are routed | 16.8, 17.3 | 33, 48 |
| Wait for the third flush | 19.5, 19.7 | 56, 46 |

We expected a clear win, and with equal disks there is at most 3 ms at the median; the p99s are noise. What decides it is unequal
disks: with the third disk taking 2 s an operation, a put takes under 50 ms and leaves no mark in the map (a test on a paused clock).
Later the answer came to be [sent unasked](the-time-of-a-write.md#receipts-that-cost-no-packet), where that costs no packet.

## A laggard is given some time

"A slow third replica never stalls a put" suggests dropping it as soon as the other two are three windows ahead. But one of three
is always last. Four clients putting 32 MiB objects on a healthy cluster for 5 s:

| | MB/s | Replicas dropped | Epoch of the map afterwards |
|---|---|---|---|
| Drop at once | 201, 168 | 181, 160 | 291, 413 |
| It may cost 200 ms and a third of the put's time (shipped) | 268, 289 | 0, 0 | 57, 57 |

(Epochs are summed over the three nodes.) Each drop is a behind record, a round, and the object copied after all, so impatience was
slower as well as less safe.

It is not solved for hard disks near saturation. With `archive` at 70 operations a second a disk, 39 replicas were dropped in one run
with nothing broken. After that we lengthened the wait for a receipt by the time the quorum itself took; we have not measured that
again. The next thing to try is to let a laggard's last windows travel with its commit, so that it never holds the client up at the end.

## A stalled disk must not fill the connection

Calls that wait for a disk occupy a window on a connection that the node's other disks share. Our first bound, 128 MiB a disk, was twice
that window, and left tombstones and votes uncounted. Reading the transport's limits showed it, not a failure. A small fixed bound would
refuse honest bursts, so the bound shrinks to an eighth only when no write has finished promptly for a second.
