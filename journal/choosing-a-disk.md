# Choosing a disk for each read

[The first design for hard disks](hard-disks.md) met 142 operations a second a disk with no slack, and failed at 160. This page is
about getting from there to about 230. The figures are from the same simulated-time example: 12 disks of 4 GiB, 10% full, `archive`,
caches of 2%. Latencies are get/put, p99, in ms.

## The physical limit

At 142 a disk is sent 100 gets and 126 writes a second. Counted by kind, what it cannot avoid is:

| ms a second, at 142 | | Grows with the load |
|---|--:|---|
| Seeks for the 29 gets that miss the cache | 203 | yes |
| Seeks for the later windows of large objects | 48 | yes |
| Transfer, half read and half written | 144 | yes |
| A seek and a flush for each of 17 commits, which is what 100 ms allows | 255 | no |

So the disk is full at about 270. The first design failed long before that, because each key had one disk: a get waited behind a
commit and a large read there, while another disk with the same bytes was free. The time was there, and queueing wasted it.

## Step by step

Seeds 1, 2 and 3, for 40 s after 25 s of warm-up. The builds meet the same requests. Misses are in bold.

| | 142 | 200 | 230 | 260 |
|---|---|---|---|---|
| One disk for each key (the loser, last in `ab5d020`; timed a little earlier) | 40/83, 42/87, 41/95 | **188/196, 125/167, 285/256** | | |
| `bb6eb89`: choose the disk, and read past unflushed writes | | 32/87, 33/89, 38/97 | | |
| `9f9e639`: no seeks at the ends of extents | 22/67, 22/66, 23/70 | 26/81, 26/83, 29/90 | 28/88, 30/91, 44/99 | 38/96, **60/103, 131/112** |

The last row also has the cache that takes objects as they are put. At 230 a disk's second is 550 ms of seeks, 233 of transfer, 210 of
flushes and 6 of housekeeping. It still makes 26 commits a second there, because it commits whenever it is idle.

Other traffic gains as much, on one seed and 20 s each:

| | Before | After |
|---|---|---|
| Uniform popularity, 100 ops/s | **81/134** | 36/79 |
| `thumbnails`, 300 ops/s | **120/164** | 22/78 |
| As many puts as gets, 142 ops/s | 40/77 | 30/69 |
| 24 nodes, one killed, 142 ops/s, three seeds | 40/94, **51/105, 46/109** | 22/70, 24/76, 24/77 |

## On real processes

`cairn dev` with the `hdd` profile and `cairn bench`, through S3, on a quiet machine of 32 cores, with the dev profile and disk files in memory.
Two clusters ran at a time, old and new alternately, for 25 s after 12 s of warm-up. No request failed, and no answer was wrong.

| | Three runs |
|---|---|
| `9b1c334`, the first design, at 142 | **46/108**, 42/98, **49/103** |
| `49da6e9` at 142 | 25/72, 25/70, 25/77 |
| `49da6e9` at 200 | 29/86, 29/84, 30/89 |
| `49da6e9` at 142 on 24 nodes, one killed after 5 s | 26/79, 26/78, 25/80 |

That is within 10 ms of simulated time. Nothing above 200 was tried, and neither were full disks.

**The runs before those were much worse**, at `3f6eeed`. We had started four clusters at once, with all their nodes on 16 cores, thinking
the load light. Together they offered 9,200 operations a second, which is about all that those cores can serve, and even the median get took 3 to 100 ms.

| Short of cores | Three runs |
|---|---|
| `9b1c334` at 142 | **848/1049** (56 requests failed), **56/122, 105/293** |
| `3f6eeed` at 142 | **440/309**, 33/86, **44/101** |
| `3f6eeed` at 200 | **2490/2245** (4,979 failed), **49/112, 100/173** |
| `3f6eeed` on 24 nodes, one killed | **160/243**, 32/89, **48/110** |

So the slack is in the disks, and does not make up for a node that waits for a core: its disk, given one run at a time, waits too. That may also
be what spoiled the first design's runs, which shared their cores in the same way.

## Decisions

**Ask, and be told the wait.** A load figure carried on earlier replies would be stale: what matters is the run that the disk is in
now, which lasts 7 to 20 ms. Racing two replicas spends the very seeks that are short. A round trip is cheap beside a seek, so the
home answers "occupied for so long", and the coordinator asks the others. At 200 that is about 42 more answers a second a disk. On
flash the question is never asked. Holding out for a disk that is wholly idle, rather than free within 4 ms, gained nothing
(66/89 against 67/87, in an early build at 220), and taking any within 10 ms was worse (76/88).

**Caches must still add up.** Only the home caches, so a read that goes elsewhere is missed again. The home counts the use all the
same, and accepts 15 ms more for an object that it would keep. Without that there were 6% more first reads.

**A get no longer waits for its key's overwrite.** By our arithmetic about 2% of gets meet an unflushed write of their key, which alone
would decide the p99, and each also brought a commit forward. The exhaustive model had always answered with the durable version; only
the store waited. It now keeps the old entry readable. When two votes differ, the third is heard before newer bytes are asked
for, since it often allows the ones in hand.

**A commit lets one read pass between its steps.** At 200, commits that nothing may interrupt gave 53/93 (every 75 ms), and with 10 ms of
patience 34/92 (every 65). With 30 ms the puts were late at 220 (38/117). The interval went from 50 to 60 ms; at 235, 65 was a little better for gets and took puts over the limit on one seed of two.

**The ends of extents cost a twentieth of the disk.** A 4 GiB disk has extents of 4 MiB, so the log crossed into the next five times a
second, each time over a gap of under 128 KiB, and a quarter of all windows lay in two. Writing through the gap, and asking for both
halves of a window at once, took 220 from outside the limits to 230 within them. Disks with 128 MiB extents never had this cost.

**Impatience caused collapse.** A stream that waited 250 ms for a window went to another replica, while the first went on reading. In
overload that doubled the bytes read. Waiting longer, by a multiple of the usual latency, only moved the cliff: at 240 one seed still
had 2,289 such switches, and large gets took 18 s. Now the stream asks its source whether first reads are prompt, and stays if they are.

**The first second was the worst** (203/329), as a store needed twelve slow reads to believe in its disk, and each waited behind
unordered commits. Four are enough for a new one, and with a cache that the puts had filled it was 77/129. From a cold cache, 200 and more still miss the limits for the first seconds.

## What did not help

**A better cache.** In a separate model of the cache alone, ours costs the disk 272 ms for each 100 gets. One that *knows* every key's
popularity costs 239. The best that we found without knowing, which divides uses by age, costs 257, and longer memories were all worse.
Giving each new object room as if it had been read once and a half saved five seeks a second on small objects, and lost as much on large
ones. So the policy stayed.

**A lazy third replica** was only worked out, not built. With 126 writes a second, a disk that may skip a third of them still has one
waiting at every turn. It gains only if the three members of *every* partition take turns, which needs exactly three zones and a
common clock, and then it saves a third of the commits: a tenth of the disk. That is what we would try next.

## Full disks

Twelve disks of 4 GiB, 85% full and aged by replacing half of the objects; 140 s at 70 ops/s, of which the last 40 count, and then 60 s
at 142. Seeds 1 and 2.

| | 70 | The burst | Failed requests |
|---|---|---|--:|
| The first design (its own run) | | **65/418** | 4 |
| Two thirds of the spare room kept free, not a quarter | 24/71, 25/72 | **31/386, 31/396** | 0, 0 |
| `55724a6`: and when room is short, small puts get it first | 24/69, 25/72 | 30/84, 30/84 | **1**, 0 |

The burst writes 870 MB to a disk that has 640 MB to spare, so free extents alone cannot absorb it. Reclamation supplies the rest, in
the 300 ms a second that clients leave. On three disks, a quarter ran out after 40 s (49/700), and 60% lasted (63/109).

On twelve the *average* disk lasts, but some are 90% full, and those ran out; on disks of 16 GiB it was no better (28/375). Seven
tenths of the bytes are in a twentieth of the objects, so those now wait instead. **That has a price**: the fullest disks are left behind by
large puts until the burst is over, and one request of about 100,000 failed. We did not find out which.

The reserve has a price too. At 70 reclamation now takes nearly all the idle time (410 to 460 ms a second) and moves three bytes for each
one put; with a quarter kept free, on three disks, it took 184 ms and moved little more than one. The reserve stops at 1 GiB, so a disk of
real size never notices.

Not kept: reading 4 MiB at a time gained more room, and took gets from 52 to 84 ms. Greedy choice of victims was a fifth cheaper under these
even deletes, but is [much dearer under skew](what-a-store-costs.md). Keeping large and small survivors apart should help both, and
is untried.

While housekeeping has reads queued, the disk is never idle and so never commits early. Its turn then comes 10 ms sooner. In the middle of a
rebuild that took puts from 104, 104 and 99 ms to 96, 86 and 88, and cost the rebuild 8 to 21% of its speed.

## Full disks again

**The problem.** In the burst, large puts waited for up to 15 s and some failed. Figures are simulated unless they say otherwise: twelve disks of 4 GiB,
aged by replacing a fifth to a half of the objects, 40 to 140 s at 70 ops/s, and then a minute at 142. Variants were forked from one aged cluster.

**Our disks had been 87% full, not 85%.** `archive`'s mean object is 222 KiB, and we had counted 222,000 bytes. The luck of the sizes then moves the mean by 1.6 points, and the
fullest disk is 3 to 6 points above that. So some runs had a disk at 93%, which is its capacity. Nearly all failures said that too few replicas answered, which we take to be streams that two members kept waiting for room for 5 s.

What binds is the time that reclamation gets, about 310 ms a second, of which half went to seeks. These are from seed 1, still at the old count, in the burst's first half:

| | MB moved a second | Free extents, mean and least | Latencies |
|---|--:|---|---|
| As it was | 14.5 | 46, 10 | 29/84 |
| Reading 4 MiB in slices of 1 MiB, which clients may cut into | 12.0 | 38, 10 | 27/81 |
| That, but undisturbed for 20 ms (the loser, `7bc7f41`) | 12.8 | 38, 9 | 31/82 |
| That, with commits 10 ms further apart | 15.8 | 52, 11 | 29/90 |
| Greedy victims throughout, and nothing else | 14.4 | 57, 11 | 29/82 |
| Greedy when short, commits 5 ms further apart, and gets sent elsewhere when short | 15.5 | 52, 26 | 31/89 |
| Greedy when short, commits 5 ms further apart, and 4 MiB in one run | 18.2 | 62, 32 | 32/92 |

**Slices lost** because a busy disk is interrupted 55 times a second, and each interruption costs a seek. A long run had been tried before and
rejected for what it did to gets. It is affordable when two other replicas can take them.

**A commit now goes ahead of the run that would make it late**, rather than a fixed margin early. So short runs fill the interval, and a long one does not stretch it.

**A disk that is short quotes a longer wait**, by up to 30 ms, and so gives its reads to the others. That moves no more bytes in all, but moves them on the disk that
would have stopped first. Quoting the larger of the two waits, and not their sum, with more patience for reads within a commit, was a little better for gets and left a disk behind again.

**Keeping large and small survivors apart**, which the section above hoped for, was tried in a separate model of extents alone, with five ways of dividing them. It gained 2 to 5 free extents of 105,
where turning greedy for the burst gained 8. It was not built.

**The reserve did not grow with the disk**: 1 GiB is a minute, and a day's peak is hours. A large disk now keeps an eighth of its spare room free. That is by arithmetic, as no disk of real size was filled.

**A wrong guess.** The first version had gets at 45 to 56 ms on one seed, and 53 on real processes. We blamed the longer quotes, but without them it was 52. Survivors took longer
to gather than the 250 ms for which they could be passed over, so three times a second a run of 28 ms went ahead of reads that had been promised a free disk. With 800 ms it was 31.

### On real processes

`cargo xtask bench hdd-full`, release build, disks in memory, objects replaced twice over beforehand. Other scenarios ran on other cores.

| | Full before the burst (fullest disk) | At 70 | Room reclaimed | The burst | Failed | Free MB before and after |
|---|---|---|--:|---|--:|---|
| `c2355da`, on a busy host | 85.2% (90.9) | 36/82 | 106% | **53**/97 | 0 | 391, 126 |
| `ed87a39` | 86.4% (91.0) | 31/75 | 109% | 39/**110** | **7** | 359, 56 |

So **70 is met, and the burst is missed in both runs**, narrowly. In the second, clients took 737 ms of a disk's second, where the first had 683, and the free extents ran out
in the last ten seconds: large puts took up to 10 s, and small ones up to 0.5 s. `791acbc` then raised a small disk's reserve from two thirds of its spare room to three quarters, and keeps three more extents
for small puts. Simulated, seeds 2 and 4 then gave 29/81 and 29/83 in the burst, with no failure, no large put over 0.2 s at the 99th percentile, and 53 and 63 extents left. It has not been timed on real processes.

A disk of 4 GiB that is 85% full has 640 MB to spare and is sent 890 in the burst, so it can only ever be close. We would next even out the *bytes* on a node's disks, where placement
evens out only partitions: it is always the fullest two or three that run out.

### Beyond 200

At 230, real processes gave **58/107** in one quiet run, where simulation gives 28/86, 34/91 and 36/94. The disks were idle for 37 ms a second though they had queues, as each waits for its
node between two runs, and large gets took 1.4 s. So the headline stays at 200. Handing the disk its next run before the last has ended is what we would try.

A busy machine still breaks all of this. While another cluster was being aged at full speed in memory that had never been touched, on a host that kept us waiting for a sixth of our
processor time, 142 gave 83/202, and 24 nodes with one killed failed 23 requests. The benchmark now ages first. On the quiet run those 24 nodes gave 28/78, with no failure.

### Disks that a node hardly knows

Among 1,800 disks, three reads in ten were hedged for as long as we watched. A node learns how quick each disk is from its own requests, began at zero, and asks each only every few seconds. It now
takes such a disk to be like the others that it hardly knows. That took hedges from 12,700 a second to 160, and a disk's seeks from 365 to 310 ms a second.
