# What a small request costs

**The problem.** After [the first work on speed](speed-on-an-ssd.md), `thumbnails` ran at 8.2 times the best other store, and the aim
is 15: about 96,000 operations a second on 16 cores, and 6,600 for each core-second. With 128 clients only 12.5 of the 16 cores were busy.
**It is still missed.** With 128 clients we gained three tenths, and [with 512](#old-and-new) the rate is close to the aim, but no other store was run so.

Unless it says otherwise, a figure is from a quiet 32-core virtual machine, with `cairn dev` on 16 cores and `cairn bench --clients 128` on
the other 16, and a fresh cluster and new data for each run. The experiments are single runs of 2 or 3 s, with one binary switched by
settings. One configuration gave 60,796, 63,129 and 63,309 in one sitting, so **a single difference under 5% proves nothing**. No request
failed and no answer was wrong in any of them.

## Counting first

An operation took 255 µs over the three nodes. It made 2.3 writes to sockets, 1.5 reads, 0.9 `futex` calls and 1.7 calls of `sched_yield`,
and switched threads 1.3 times. The load generator used 2.2 of its 16 cores, and made 165,000 gets a second with 5.4, so it does not bind.

| The old code | ops/s | a core-second |
|---|--:|--:|
| As it is | 48,917 | 3,931 |
| 3 threads a node, not 5 | 45,982 | 4,767 |
| 512 clients | 64,211 | 4,980 |
| Disks in memory | 52,606 | 3,944 |
| Gets alone | 111,626 | 8,002 |
| Gets alone, 512 clients | 165,484 | 11,464 |
| Gets alone, 1 thread a node | 41,074 | 12,716 |

I had believed the earlier guess that we wait for memory that other cores have. But five busy threads serve a get nearly as cheaply as one
does (87 µs against 79), and five that keep falling asleep do not (125). So what can be saved is in sleeping, waking, and the packets that
few calls share. The profile of our own code is flat: `hyper` is under 5% and the signature 2%, so I built no HTTP server of our own.

## Waiting for a store

Traced on the busy machine, the calls of `sched_yield` came from the store's lock. Over 0.8 s, one node's threads waited 0.60 s for its two stores, which were held
for 0.41 s. Most holds take 2 to 50 µs, and most of the waiting was in stretches of 50 µs to 1 ms: a waiter yields seven times and sleeps, and
comes back late. Often the waiter is the task of a connection, and then every call behind it waits too.

| | ops/s | a core-second | p99 of gets and puts, ms |
|---|--:|--:|--:|
| A plain lock (with the waits being timed) | 56,065 | 4,681 | 4.0, 8.9 |
| Versions of busy keys kept beside the store | 58,346 | 4,800 | 4.3, 9.2 |
| Spinning for the lock before sleeping | 60,195 | 4,782 | 4.4, 10.4 |
| Both | 60,796, 63,129, 63,309 | 4,871, 5,054, 5,100 | 3.8 to 4.2, 10.0 to 10.9 |
| **Both, and requests left with whoever holds the lock** | 62,516, 66,474 | 4,925, 5,212 | 3.2 to 3.5, 7.7 to 8.2 |

The last was kept for its tails, since its rate is within the noise. The simulator has one thread and never finds a store in use, so
`store/tests/contention.rs` does that with real ones. [Later](threads-that-share-memory.md) the kept versions and the left requests were removed.

## Fewer packets

Each commit from another node had a task of its own, which was woken from the disk's thread and then woke the connection's. Now the
connection's task runs them, and a calling end that has calls out lets ready tasks add theirs before it writes. Without that gathering the rate
is the same (62,708 against 63,129) and a core-second gives 7% less (4,691 against 5,054). A lone call does not wait, which is what
[rejected it before](calls-between-nodes.md). Writes to sockets fell from 2.3 an operation to 1.8, and one of those is the answer to the client.

## The threading model, again

The loser is c8832e1: runtimes of one thread, with connections pinned to them. It has more shapes than
[the first attempt](speed-on-an-ssd.md#one-runtime-or-one-for-each-thread), in which every thread had its own links.

| ops/s (a core-second) | Before the changes to the lock | With spinning and kept versions |
|---|---|---|
| **One runtime that steals work** | 51,136 to 55,394 (4,301 to 4,675) | 60,796 to 63,309 (4,871 to 5,100) |
| Five runtimes, one link to each peer | 53,874 (4,646) | 59,347 (4,882); pinned to cores, 63,449 (5,102) |
| Five runtimes, each with its own links | 51,400 (4,133) | pinned to cores, 65,750 (4,748) |
| Two for the links, three for clients | 47,125 (4,213) | |

I expected a large gain from it, and they are level. So the simpler stays, which also balances large transfers by itself, and needs no more
connections in a cluster of 1,000 nodes. Pinning its threads (60,688), or each node (58,686), seven threads a node (61,254), and
having it look at its shared queue more often (62,918 without) changed nothing.

## The I/O interface, again

The kernel hands a flush, and a write into a hole, to a worker of its own. So a commit through the ring wakes a thread five times, and on a
plain thread that goes on from the write to the flush, once at most. Reads are six times [cheaper on the ring](driving-a-disk.md). Each now
goes its own way. The ring alone is what 3c2f4a2 has.

| ops/s (a core-second) | First sitting | Second |
|---|---|---|
| The ring for everything | 55,082 (4,629) | 59,822 (4,844) |
| **Commits on a plain thread** | 51,136 (4,301), 55,394 (4,675) | 60,796 (4,871), 63,129 (5,054), 63,309 (5,100) |

That is not a proven gain in rate. It was kept because the disks' threads are scheduled 25,000 times a second and not 41,000, and use 1.3
cores and not 1.5.

## What failed

**Reading from the coordinator's own replica**, to spare the bytes a trip between nodes, gained nothing once the members kept small objects in
free cache as they were written (56,722 without it, and 51,136 and 55,394 with it). It would also make three caches hold the same.

**Writing the next batch while the last is flushed** was meant to shorten a put, and lengthened it: the median went from 4.70, 4.05 and 4.19 ms
to 5.31, 4.80 and 5.25, and the rate from 56,819, 66,081 and 64,277 to 55,497, 59,898 and 57,556. I take it that the smaller batches only
queued for more flushes. The same runs also asked the coordinator's own replica for its receipt at once, so they say nothing of that alone.
The first is eef298a, and was [measured again later](the-time-of-a-write.md#how-long-a-batch-waits).

## Old and new

Old is 9b1c334 and new is fcabf34, taking turns, and both driven by the new load generator. New has all else that was done meanwhile, of which
caching an object as it is put probably matters most here. Runs lasted 5 s in the first row, and 2 or 3 s in the others. The host was busy
during the first pair. None failed a request or gave a wrong answer, and all the closed loops were within the latency limits.

| `thumbnails`, ops/s | Old | New | A core-second, medians |
|---|---|---|---|
| **128 clients** | 43,852, 53,655, 49,022 | **56,819, 66,081, 64,277** | 3,982 → 5,041 |
| 512 clients | 52,180, 69,802, 57,522 | 77,253, 92,353, 94,916 | 4,654 → 6,349 |
| Uniform, ten times the cache | 35,182, 45,126, 40,816 | 37,724, 42,789, 42,559 | 3,314 → 3,454 |
| All three nodes on 2 cores, 64 clients | 6,542, 8,414, 7,700 | 7,996, 10,236, 10,424 | 4,529 → 5,331 |
| 12 disks a node, once | 32,832 | 44,384 | 2,912 → 3,883 |
| 85% full, once | 41,398 | 44,508 | 3,652 → 4,087 |

With data ten times the cache **no gain is shown**. On the full disk the new code's p99 of puts was 52 ms against 12, in that one run, and I do not know
why. One pair of `archive` gave 12,416 and 14,543, so it has not paid for this.

| New, open loop, 3 s | p99 to first byte, ms | p99 of puts, ms | A core-second |
|---|--:|--:|--:|
| 70,000 a second | 9.0 | 23.8 | 5,229 |
| 78,000 | **68.6** | 85.0 | 5,461 |
| 86,000 | 12.7 | 25.7 | 5,887 |

The second is outside the limits. The host withheld the machine's processors for 8.8 s in all during that round, and for 1.0 s during the third.

## What binds now

With 128 clients it is the time that a write takes. Three in ten operations are writes, at 4.2 ms against 0.9 for a get, so two clients in three are
waiting for one. A disk commits every 1.2 ms, of which its thread runs for a fifth, waits for a processor for another fifth, and waits for the device
for the rest: a commit into a sparse file is nearly three requests to it. With 512 clients the cores bind, at 155 µs an operation.

**Next**, by reasoning: write to blocks that were written before, so that a flush has no metadata to save; serve reads that miss the cache without
the hop to the ring's thread and back; and allocate less, which is 8% of the time and has no single large source.
The first two were [tried next](the-time-of-a-write.md), and [so was the third](many-small-cuts.md).
