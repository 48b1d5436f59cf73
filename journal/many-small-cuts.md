# Many small cuts

**The problem.** After [the last work on it](cpu-per-request.md), a `thumbnails` operation took 193 µs over three nodes, and 15 times the best other store needs 137. I set out to
account for the time outside the store, and to remove it in many small cuts. **That failed.** The cuts that stayed save 2 to 5% on a busy machine, and on a quiet one I have shown no gain.
This page says what the time is, and what has been ruled out.

## Measuring on a shared machine

Taking turns, one build gave 149, 162 and 152 µs an operation, which hides any single cut. So I ran the builds *side by side*: three to five clusters on the same 16 cores, with 64 clients each, disks in memory, and
`cairn bench --start-at` to begin together. Each then suffers the same neighbours, and a difference of about 3% repeats. Figures marked so are the processor time of a node's runtime threads, in runs of 3 s.
Without `--start-at` the clusters drift apart, and I drew a wrong conclusion from that (see the allocator). And a crowded machine is not a quiet one, as the end of this page shows.

## What things cost here

Small C programs, on the shared virtual machine:

| | |
|---|--:|
| A system call that does nothing | 0.6 µs |
| One that wakes a thread on another core, for the *caller* | 16 to 18 µs |
| A cache line that another core wrote | 0.2 to 0.5 µs |
| A load from anywhere in 64 MiB | 0.2 µs |

I guessed that leaving the virtual machine for a wake-up also empties the TLB or the branch predictor. A walk over 200 pages took as long afterwards, and 4,000 jumps took 1 ns longer each, as after any system call.

## Where the time goes

A profile of `thumbnails` at 936fd8a, with frame pointers, on the shared machine:

| | % of the nodes' time |
|---|--:|
| Kernel: writing the answer to the client. Half of that is waking the load generator | 16 |
| Kernel: writing to peers, reading any socket, polling, and threads falling asleep | 12 |
| Kernel: waking a disk's thread | 3 |
| The disks' threads | 9 |
| User code in the runtime's threads | 58 |
| of which the allocator | 10 |
| of which atomic instructions | 5.5 |
| of which copying and comparing | 5 |
| of which MD5; timers | 1.7; 1.2 |

No instruction has more than 0.4%, and the hundred busiest have 14% together. A cached get takes 29 µs of user time on a node with one thread and 54 with five, in one run each. So I take it that we
mostly wait for memory: a request's state follows it from thread to thread, and is cold each time. The machine has no counters to confirm that.

## What stayed

- A call to a replica was a future of 4.4 KB, copied into a new allocation even for a vote. Each kind now has a box of its own size.
- A small put is cached in the buffer that it came in, and not copied and checksummed again.
- Finding a peer takes no lock. Counters that every request writes are kept apart from what every request reads, and a quick disk's gauge is not written at all.
- `FuturesUnordered` wakes its own task after polling all its futures, and tokio then wakes another thread to steal that task. A future that is never ready prevents it.

Side by side, the first two and most of the third gave 165, 158 and 165 µs against 168, 160 and 166. The gauge and the last, later, gave 235, 230 and 205 against 240, 249 and 212.

## The allocator

mimalloc hands out the blocks of a page in turn, so most allocations begin with a cache miss. Allocators that hand out the block that was freed last do better here.

| Side by side, µs | Three rounds | Why not |
|---|---|---|
| **mimalloc**, started together but not in step | 170, 171, 197 | |
| jemalloc | 160, 163, 183 | Its build needs `make`. |
| tcmalloc | 154, 155, 180 | Its build needs C++. |
| **mimalloc**, another sitting, in step | 168, 160, 166 | |
| Behind a shelf of freed blocks for each thread (fb66acd) | 158, 153, 156 | It is 150 lines around `unsafe`, outside the device layer. |

I removed the shelf after runs that were not in step had shown 0 to 3%. It is 4 to 6%, more than all that stayed, and is the first thing to take up again if that rule may bend. It has no tests yet.

Huge pages for the heap (`MIMALLOC_ALLOW_THP=1`) saved about 4% side by side, and raised the p99 of puts from 12 or 13 ms to 16, 31 and 36. On a quiet machine they gave 1 to 5% more operations in three pairs with the new code. They
treble an idle node's memory, and stay off. Fat LTO with one codegen unit saved 1 to 4% (150, 153, 157 against 152, 154, 163), and its build took 8 minutes against 5, under different loads.

## Who writes a call

The loser is ee82850. There a short call on a connection with fewer than four calls out is written by the task that makes it, which spares waking the connection's task, and often a thread.

| | The connection's task | The caller |
|---|---|---|
| 30 nodes at 300 requests a second each, side by side: µs; thread switches | 666, 692; 9.3, 8.9 | 635, 660; 8.3, 8.0 |
| 3 nodes, the same | 688, 673; 6.2, 6.3 | 698, 722; 6.0, 6.0 |
| 20 nodes of one thread at their limit: TCP segments an operation | 5.05, 5.25 | 6.25 |

It helps a large cluster that has time to spare, and costs one that has none a fifth more packets. I had landed it on the first row alone, and took it out again. Gathering more did not pay either: on a quiet
machine, yielding twice before a call is written, or once before a reply, lost up to 12% with three nodes. With 20 nodes, yielding even for a lone call gave 4.9 to 5.0 segments, and rates that were only noise.

## Reading from the coordinator's own replica

This had been [measured and not committed](cpu-per-request.md#what-failed). It is now 87a96e1. Side by side, with a cache of a fifth of the data on each node, it served 21,344 and 22,205 operations a second against 19,932
and 20,651, at the same cost (3,801 and 3,754 a core-second against 3,775 and 3,738). It sent a quarter fewer bytes, and the disks' threads ran a third more often, since three caches hold the same. That is
a gain on disks in memory, and the wrong trade where disks bind, so gets still go to the key's home.

## On a quiet machine

Old is b8b9c7b. New had all that stayed, and two things that did not: the caller's own writes, and a look at the sockets every 7 tasks in place of tokio's 61. They took turns, in runs of 2 s, with the disks in memory unless it says
otherwise. No request failed and no answer was wrong. The host was busy during the old code's third round.

| ops/s | Old | New |
|---|---|---|
| `thumbnails` | 68,494, 80,981, 77,400 | 84,301, 81,530, 74,582 |
| The same on the disk | 76,492, 73,856, 73,900 | 75,014, 75,046, 71,130 |
| Uniform, ten times the cache | 59,774, 60,194, 56,682 | 60,580, 60,090, 52,234 |
| `archive` | 11,234, 17,552, 18,560 | 13,792, 19,601, 18,878 |
| One client | 2,604, 2,498, 2,053 | 2,436, 2,446, 2,427 |
| All on 2 cores | 14,724, 14,314, 13,316 | 13,544, 12,957, 13,746 |
| 6 nodes of one thread, 4 KiB | 44,043, 42,632, 32,109 | 40,776, 41,174, 39,040 |
| 30 such nodes | 113,208, 99,806, 92,674 | 93,481, 93,448, 89,646 |

`thumbnails` did not move, at 5,300 to 5,800 a core-second, and nodes of one thread lost. Both of the extra changes make fewer calls share a packet, so both went. **What is left was not timed on a quiet machine
again.** Side by side, three nodes of one thread are now level with 936fd8a (108, 127, 121 µs against 106, 131, 135).

In an earlier sitting there, tokio without its LIFO slot, or handing its driver on eagerly, changed nothing. Four threads a node served 2 to 5% less than five and cost 2 to 5% less, and eight served a tenth less.

## Next

Cuts of a few cache misses each will not find the quarter that is lacking. The allocator and huge pages are about a tenth together, each at the price named above. Beyond that it takes fewer calls:
[a write without the version query](the-time-of-a-write.md#what-binds-and-next). Gets of one key that share their next inquiry were not built. By Zipf's law and the 20 or so gets that a node has in hand, they would save one inquiry in twelve, and make a busy key's gets wait longer.
