# Speed on a local SSD

**The problem.** On an SSD the baseline (8fd3ddf) served `thumbnails` at 6.7 times the best other store, and the
aim was 15. **That is missed:** we gained a tenth. `archive` was at 2.9 times, against an aim of 3, and I have shown no
gain there. The work on `thumbnails` [went on later](cpu-per-request.md).

Unless it says otherwise, a figure is from a quiet 32-core virtual machine: `cairn dev` with its defaults on
16 cores, `cairn bench --clients 128` on the other 16, a fresh cluster and new data for each run, the
builds taking turns. In those no request failed and no answer was wrong. Runs lasted only 2 or 3 s, and the same build
differed by up to 13% between runs, so a difference under 5% means nothing. Profiles are from a busy machine.

| `thumbnails` | ops/s, three runs | a core-second |
|---|---|---|
| Baseline | 46,792, 47,124, 47,840 | 3,693, 3,708, 3,803 |
| **With the four changes** | 52,298, 51,370, 51,416 | 4,112, 4,072, 4,085 |
| The same build, later in each round | 50,880, 49,928, 49,723 | 4,065, 3,991, 3,986 |

Four changes make that tenth. Each is too small to be told from the noise alone, so they were timed together.

- **mimalloc**, without huge pages.
- **An MD5 in assembly.** Over 256 KiB, on the busy machine: 745, 631 and 577 MB/s, against 562, 587 and 464.
  A test holds it to the old one. Multi-buffer MD5 was not built: MD5 is 2% of `thumbnails` and 7% of
  `archive`, and it does nothing for a lone upload.
- **Gets, heads, puts and deletes go round `s3s`.** There is still one handler for each.
- **The memtable is looked up by hash.** Index lookups were the largest single function, at 3.7%. It costs
  some 60 bytes more for each update since the last checkpoint.

[Large objects on flash](large-objects-on-flash.md) has later work on `archive` and on one large object.

## What binds

For `thumbnails` I guessed the flush. It is the cores: with the disks in memory the rate was the same (48,983 against 49,593),
and gets alone, from the cache, cost 135 µs each. A write costs about 500. The profile is flat:

| | % of CPU |
|---|--:|
| Kernel: writing to sockets, which on loopback includes receiving, and waking the reader | 19 |
| Kernel: io_uring, its workers, and waking threads | 16 |
| Kernel: reading sockets, and polling | 4 |
| Allocation | 10 |
| Copying and comparing | 6 |
| `cluster`, `store`, `s3` | 6, 4, 4 |
| tokio; hyper and http; TLS; `s3s` | 5; 5; 2; 2 |

The rest is spread thinner still. I take it that we wait for memory and not for instructions, since nothing that
shortens the code helped, and keeping a node on its own cores did. The machine has no counters to confirm it.

`archive` ran at 12,864, 11,769 and 3,140 ops/s before mimalloc and the new MD5, and at 12,438, 5,634 and 3,168 after. The
two lowest were a fresh machine's first writes, and 5,634 was on an overloaded host. The good runs write 1.4 to 1.5 GB/s to the one
device and use 12 cores, so both are near their end. `fio` was not run beside them.

## One runtime, or one for each thread

The loser is 90ce276 (set `CAIRN_SHARDS`). There each thread has a runtime, its share of the clients, and
its own connections to every peer, so a request never changes threads.

| `thumbnails`, ops/s (a core-second) | Run 1 | Run 2 | Run 3, host overloaded |
|---|---|---|---|
| **One runtime** | 47,956 (3,744) | 54,615 (4,232) | 28,621 (2,935) |
| One for each thread | 44,303 (3,357) | 49,512 (3,727) | 25,798 (2,528) |

It lost a tenth each time. Likely, six times the connections means that few calls share a write. For `archive` they
were level in the one undisturbed pair (12,438 and 12,852).

## io_uring, or threads

Both stay, as [the second is the fallback](driving-a-disk.md). In one pair of runs of the whole system they were level:
49,593 and 47,927 for `thumbnails`, 12,864 and 12,867 for `archive`.

## What did not help

| `thumbnails`, against 50,880, 49,928, 49,723 | ops/s | |
|---|---|---|
| Fat LTO, one codegen unit | 51,077, 48,992, 46,814 | And a slower build. |
| Huge pages for the heap | 50,120, 48,248, 52,381 | And an idle node takes 81 MiB, not 28. |
| 5 threads a node, not 6 | 53,422, 49,446, 53,008 | Within the noise, but kept: it is no more threads than cores. |
| That, and each node on cores of its own | 53,806, 51,793, 53,073 | 9% more a core-second. Not kept: it is for `cairn dev` only. |

Against 47,956 and 54,615: yielding before a connection writes, to gather calls, gave 48,202 and 50,427; asking the third
replica for its receipt at once gave 52,337 and 46,699. Disks written beforehand and a 2 GiB cache were run only while the
host was overloaded, so I know nothing of them. The defaults for sizes are unchanged, and overflow checks stay on.

**Next**, by reasoning: fewer packets and fewer wake-ups. A write is three calls or four, and its commit crosses threads six
times on each replica. Link a batch's write to its flush in the ring, and answer commits from the connection's task.

## One large object

One client, objects of 128 MiB, MB/s. A run holds so few that uploads move in steps of 67.

| | Baseline | With the changes above |
|---|---|---|
| Read | 850, 716, 805 | 761, 1,924, 761 |
| Uploaded, four parts at a time | 470, 470, 470 | 537, 604, 537 |
| Uploaded, one part at a time | 201, 201, 201 | 268, 268, 201 |

Uploads gained from the MD5 and from hashing 512 KiB a trip. With four parts the disk takes 1.4 to 1.6 GB/s, as much as
we ever saw of it. Reading up to eight windows ahead, and not two, gained nothing by itself. The one fast run took a quarter
of the CPU, so its objects probably lay on the client's node; I take it that the others were held by the one bulk connection.

So bulk calls now spill onto two more connections. That was timed only on the busy machine, with disks in memory, and with
other changes between the builds: 805, 447 and 716 MB/s against 537, 582 and 358, which proves little.

## The scenarios, on the busy machine

`cargo xtask bench thumbnails archive large-object idle` has not run on a quiet machine. These are single runs at a load
of 45 to 80 on 32 cores, with disks in memory and 256 clients. They show that the scenarios work; the rates are noise.

| ops/s (a core-second) | As defined | Uniform, ten times the cache | 85% full |
|---|---|---|---|
| `thumbnails` | 34,710 (4,865) | 18,268 (4,456) | 10,108 (2,877) |
| `archive` | 7,520 (1,405) | 18,432 (1,255) | 6,567 (1,222) |

At 80% of those rates in an open loop, four of the five runs that finished were outside the latency limits. With disks of 2 GiB the
full `archive` case ran out of room (171 puts refused with 507, and the next cluster could not be filled), so they are 4 GiB now; `thumbnails` ran on
the former. One large object beside 5,000 thumbnails a second was read at 1,208 MB/s and uploaded at 302, with the thumbnails
within the limits both times.

## At rest

A new node with 12 disks takes 28 MiB and 0.2% of a core (30 MiB and 0.3% in a second reading). After load it keeps its cache.
