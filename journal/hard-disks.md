# Lanternfold's peak on hard disks

The target: `archive` at 142 operations a second a disk, with p99 under 50 ms to a get's first byte and under 100 ms for a put.

This page has the first design, which met it with no slack. [Choosing a disk](choosing-a-disk.md) goes on from there, and has the
present figures.

**How it was measured.** Unless it says otherwise, every figure is from the `hard-disks` command: the shipped store and
cluster, with default settings, at the flat prices that the `hdd` profile [then had](a-drives-mechanics.md), in simulated time. That leaves out the S3 front door and all
computing, and sends the 0.01% of very large objects as plain puts. Caches hold 2% of the live bytes, each object counted once.
Latencies are written get/put, p99, in ms.

## Step by step

12 disks of 4 GiB, 10% full, 40 s after 25 s of warm-up, seeds 1, 2 and 3. Every build meets the same requests.

| Commit | | Latencies | Failed requests | Reads a second a disk |
|---|---|---|---|--:|
| `8e8d7fd` | the baseline's design | 5620/5833, 6437/5649, 6422/5570 | 16,000 to 23,000 | 112 to 121 |
| `421a0c8` | an elevator; each commit follows the last at once | 201/195, 132/166, 259/230 | 0 to 104 | 96 to 115 |
| `f226074` | commits take turns; the old cache (S3-FIFO, admitting everything) | 81/137, 87/141, 156/178 | 0 | about 75 |
| `80ea7a7` | a cache that weighs size; hedging by misses alone | 42/91, 38/86, 40/92 | 0 | 47 to 50 |

The second and third rows hold the losers of the two choices: how long a batch waits, and what the cache admits. The baseline does
not merely fall short. Slow reads are hedged, hedges cost seeks, flushes starve, disks are recorded as behind, and rounds add load.

## On real processes

`cargo xtask bench`, on a quiet machine, with the dev profile and disk files in memory. Two or three clusters ran at once on the
same 16 cores. These are all the runs that were made there; none had a failed request or a wrong answer.

| Scenario | Latencies | |
|---|---|---|
| `hdd-peak` | 41/96, 56/155, 228/430 | **met once in three** |
| `hdd-killed-node` | 60/116 | missed |
| `hdd-rebuild` | 38/113, at 6 MB/s a disk | missed |

The disks' time was as in simulation (432 ms of seeks, 156 of transfer, 334 of flushes in the run that met the limits). The two
other runs had bad seconds (a get p99 of 285 and 631 ms), and we did not find out why. Suspects: a very large object that became
popular, multipart uploads, which the simulation leaves out, and the neighbouring clusters. On a busy machine it was 88/185, with
disks idle a sixth of the time: with one request at a time, a disk waits whenever its node waits for a core. The baseline was not
run beside these, and `hdd-full` has not been run at all.

## Where a disk's second goes

| ms | Seeks | Transfer | Flushes | Reclamation and index: seeks, transfer |
|---|--:|--:|--:|--:|
| 142 ops/s, 10% full | 446 | 151 | 353 | 4, 0 |
| 230 ops/s, 10% full | 602 | 213 | 175 | 7, 1 |
| 70 ops/s, 16 GiB, 87.5% full | 267 | 62 | 194 | 182, 255 |

The disk looks 95% busy at 142, but it makes 44 commits a second where 20 would do, because it commits whenever it is idle. Without
those it is about 60% busy. So the physical limit is about 230, where it still failed no request, at 100/154. The latency limits are
passed much sooner: 54/113 at 160.

## Decisions

**No timer.** The plan was a deadline for each batch. But a disk with nothing else to do may as well commit, and one that has
something else to do will report a completion. So a lone writer still waits 15 ms, and the store needs only to be told the time.

Intervals of 45 and 60 ms were both a little worse than 50 with a node killed.

**First bytes go strictly first.** We expected to trade a little of the gets' margin for the puts'. Letting a commit that is due
finish undisturbed gave 70/68, and letting one read in between its steps 62/74, against 40/84. Favouring a commit that a reader
waits for made gets worse too (43 against 38), so such a reader only brings the turn forward.

**Streams give way.** The log is one chain, so a small put waited behind up to 16 MiB of somebody's video. Holding streams back took
puts from 98 to 82, and doubled the p99 of large puts.

**The cache** values an entry at its uses times (1 MiB + size) / size, and admits only what beats its victim. Neither the 1 MiB
(256 KiB to 4 MiB) nor the rate of forgetting mattered as much as the seed. New objects are not cached, unless they replace an entry.

**Hedging** counted cache hits, so every miss looked late: 64/161, against 66/107 with no hedging at all, in that early build.
Counting misses alone, hedging helps: 37/89 against 43/85.

**Healthy disks were left behind** by streamed puts, which allowed a member to be only 1.5 times slower than the others. It is 4 now.
That was [not the cause](healthy-disks-left-behind.md).

**Reclamation** spent more on seeks than on bytes and hovered at the floor, so puts stalled (37/730). It now reads 2 MiB at a time,
gathers its writes, and keeps a quarter of the spare room free: 34/90 at 88% full. An eighth was not enough (34/359).

## What was missed then, and what bound

**24 nodes, one killed** fails no request, but is within the limits on one seed of three: 40/94, 51/105, 46/109. A node's cache is 3 MB there, so a popular
large object cannot be cached and saturates its disk. And a get waits while its key's overwrite is being flushed: on 12 disks, half
of the slow gets were of the ten busiest keys. Next: spread a large hot object over its three members, and let a replica answer
with the version before until the new one is durable.

**Full disks.** 70 ops/s is within the limits, and reclamation keeps pace. The burst writes 830 MB a disk, which is more than all the
spare room of a 4 GiB disk (65/418, 4 failed requests, 12 disks). On three disks of 16 GiB:

| Full | 70 ops/s, 300 s | 142 ops/s, 60 s | 70 again |
|---|---|---|---|
| 82% | 26/70 | 30/89 | 25/70 |
| 84% | 27/72 | 32/95 | 26/71 |
| 87.5% | 27/75 | 31/144, and the free extents ran out | 27/165 |

Reclamation does not stop for a burst: it takes whatever time clients leave, which was a third.

**A rebuild** at 71 ops/s stays within the limits (35/95 at worst, one disk of 12), and gains 6 to 11 MB/s a disk: about 8, not 10.
It is bound by seeks, one for each object, and 70% of objects hold 4% of the bytes. With two disks of 12 lost, puts reached 106. A
wrong guess: the rate seemed to be 10, but a third was read twice by copies that took a long queue for a stall.
And every disk began with the same four sources. Next: copy small objects by reading whole extents.

## Bugs found

The simulator's test of availability failed once the dice had moved: a get lost its source, and its key was overwritten, within the
10 ms before it had other members hold its version. A get beyond the first window now asks at once. One of 128 KiB to 1 MiB from
another node can still fail so, with an error.
