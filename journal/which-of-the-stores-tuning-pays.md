# Which of the store's tuning pays

**Problem.** The store had grown seven rules for how many extents to keep free, woven through the code that moves chunks, and no metric showed which
was acting. Each had been added with a measurement, but often together with other changes, on an older model of a hard disk, and never taken out again
to see whether it was still needed. No test could notice that: a mechanism that does nothing breaks nothing.

**Method.** Each candidate that a simulation can show was switched off alone, in one build, and run in simulated time. One stays only if it is worth 5% of throughput, or a tail that
would otherwise break a limit. Latencies are p99 in ms. Older entries use older names, which are given in brackets.

| Mechanism | Outcome |
|---|---|
| Zeros ahead of the log (the primer) | deleted |
| Greedy victims during a peak | deleted |
| Quoting gets a longer wait while short of room (reluctance) | deleted |
| Collecting ahead on an idle disk (slack) | deleted, by arithmetic alone |
| Adaptive headroom on flash (the cushion) | kept, for the tail |
| Lending the compaction reserve (the merge's room) | kept, for 8% of throughput |
| A minute's free room on a small hard disk | kept, for large puts |
| Delaying a commit for a large get (the margin) | kept, but not defended |

## Flash

One simulated flash disk of 4 GiB from `store-bench`, 85% live, with objects of 4 to 32 KiB overwritten evenly. After one turnover, 32 puts in flight gave
the rate. Then puts arrived at random at 50, 80 and 90% of that rate. One run each.

| | Puts a second | Written for each byte put | p99 at 50% | 80% | 90% |
|---|--:|--:|--:|--:|--:|
| As it was | 10,567 | 4.55 | 14 | 27 | 81 |
| No adaptive headroom | 10,537 | 4.54 | 32 | **123** | **167** |
| A fixed headroom of 3 extents instead | 10,338 | 4.65 | 10 | 48 | **117** |
| A fixed headroom of 6, at the rates of the first row | **9,994** | 4.81 | 10 | 31 | 77 |
| No lending | **9,795** | 4.92 | 14 | 17 | 22 |

**I expected the adaptive headroom to go**, since [its own entry](room-on-a-full-disk.md) shows no gain. But that entry measured only bytes written, which the
headroom can only make worse. I had already replaced it with a fixed one when the third row came in. A small fixed headroom breaks the limit for puts, and a large
one costs 5% all the time. With objects of 4 KiB to 1 MiB every variant kept the limit, the worst with 70 ms.

**Lending** gains 8% with small objects, and nothing with the larger ones, whose index is small. It does cost latency near saturation.

## Hard disks

`hard-disks --workload archive --disks 1 --full 85`, aged, with the write cache off. Each cell is get/put, for one seed after another.

| Three disks of 4 GiB | 50 a second, for 200 s | Then 100, for a minute | Puts over 1 MiB in that minute |
|---|---|---|---|
| As it was | 52/109, 54/112 | 80/124, 82/131 | 200, 246 |
| Not greedy in a peak | 52/108, 52/108 | 83/136, 88/131 | 236, 307 |
| No longer quotes | 51/108, 52/108 | 88/127, 93/129 | 237, 329 |
| No delay for large gets | 52/107, 54/104 | 115/125, 73/128 | 399, 339 |
| No minute's free room | 44/100, 46/105 | 63/123, 59/121 | **11,289, 12,204** |

The first two looked as if they might be worth up to a tenth of a tail, so they were switched off together in a longer peak.

| | 70 a second, for 120 s | Then 100, for 120 s | Puts over 1 MiB at 100 |
|---|---|---|---|
| With both | 60/122, 59/116, 55/117 | 85/135, 74/126, 162/139 | 337, 8,090, 6,691 |
| With neither | 55/111, 59/116, 68/120 | 303/150, 71/127, 74/131 | 6,449, 296, 232 |

The seed decides more than they do. On the scale model of 16 TB, at 50, 70 and 100 a second, switching off either changed no figure at all, in one seed.
They acted only when a disk was within a gigabyte of running out. [They did gain free extents](choosing-a-disk.md#full-disks-again) under the older model, with flat prices for seeks.

**The minute's free room** costs a small disk dearly: at 50 a second it moves 4 bytes for each byte put with it, and 1.7 without. But without it large puts wait for over ten seconds
in a peak. By arithmetic it does nothing on 16 TB, where an eighth of the spare room is far more.

**The delay for large gets** made no clear difference, here or on the scale model (41/105 without it and 43/108 with it, at 70). It is one line, and is left for the next work on the elevator.

**At 50 and 70 a second, puts took 100 ms or more in all of these runs**, where [the baseline](a-drives-mechanics.md#the-baseline) had 71 to 81. That was so before anything here was changed.
I did not look for the cause. One change since the baseline is that a put waits for the third member's flush.

## Not measured again

**Zeros ahead of the log** need a real file system. By [their own entry](the-time-of-a-write.md#zeros-ahead-of-the-log) they gained 2.4% on `thumbnails` over six pairs and lost 4.4% on `archive` over three.
They did gain 10% with twelve disks a node on one device, and that is given up. They acted once in the life of each block of a sparse file, so never on a block device or an aged disk. And they were the only
code that wrote bytes which the store had not asked for.

**Collecting on an idle disk** began after a whole second without a put. At the target load a disk gets 67 puts a second, and a hard disk collects ahead anyway. No entry had measured it.
A flash disk that has been idle now meets a burst with less free room.

## A fault found on the way

The test that small puts go on while large writes wait was already failing. On a flash disk of under 768 extents, large writes were throttled only when one extent was left
for small puts, not two, and garbage collection could take that one. Whether the test passed depended on where the log happened to be. With the thresholds side by side as watermarks this
was plain to see. Garbage collection now starts no later than the throttle does.
