# No cliff on hard disks

**The problem.** An overload of full hard disks outlived its cause. In simulation at a210aeeb, after a minute at 360 operations a second a disk, the cluster did not recover at 142. From 15 to 75 s later it served no put over 1 MiB,
failed 844 requests by timeout, and refused 3,290. After 100 s at only 200 it did the same.

Simulated figures are from three disks of 8 GiB, 85% full, with caches of 2% and the write cache off unless said. Latencies are the p99 of first byte/put in ms.

    hard-disks --workload archive --disks 1 --disk-gib 8 --full 85 --age-turnovers 2 [--no-retries] --phase 120x40 --phase 360x60 --phase 142x3 --phase 142x30

## What kept it going

- **Nothing was refused in time.** A node sheds from 256 waiting requests, which suits flash. On a hard disk, 50 large requests are already seconds of work, and the later windows of gets were in no queue at all.
- **Work was done in vain.** In that last minute the disks wrote 9.7 MB/s of bodies, and not one of those puts succeeded. Long gets met full queues, changed their source 1,206 times, and dropped what they had read ahead.
- **A backlog made the work dearer.** Bodies took 9.1 accesses a second for those bytes, against 3.8 for 11.1 MB/s before. Once uploads have gathered 64 MiB, each is written in pieces of 1 MiB.
- **Failed puts came again.** The simulator gives their sizes to later puts, much as clients retry. `cairn bench` does not, and nor does `--no-retries`. Even then, 15 requests failed from 8 to 38 s after the surge.

Hedges were not the cause: 200 in the minute. Nor were cold caches any longer. At a210aeeb the limits held from 30 s after a restart at 142.
An earlier entry supposed that a new epoch makes small puts wait for all bodies. Reading the code found no such flush on a plain put's path, and that was not tested.

## What is built

Each replica on a disk that seeks counts three kinds of work that clients wait for: first reads, later reads, and windows of large puts (`policy/admission/hard_disk.rs`). [The manual](../docs/overload.md#hard-disks) has the rules.
A get is refused when it is opened. A put is refused by its coordinator, which first asks the members. Nothing that has begun is refused by this.

| Option | Why not |
|---|---|
| Lower the node's limit of 256 | By reasoning: a node cannot tell one disk's queue from twelve, and it would refuse cache hits too. |
| Refuse whenever a disk's queue is over half a second | By reasoning: 64 clients that wait for their answers keep large puts waiting for 1.3 to 1.9 s, and would be refused. |
| Predict the wait in the elevator | It does not see writes that wait for room, or for the window of bodies. |
| Let a member refuse the put's first window | The other two would take it, and the third would be recorded as behind. |

| A minute at 360, seeds 1, 2, 3 | Served a second a disk | Timed out | p99 of the served | Refused after it | 3 to 33 s later |
|---|--:|--:|---|--:|---|
| With shedding switched off (d0b6ae93; seed 1, 50 s) | 351, with 31 large puts | 267 | 2,693/287 | 12, and 45 timed out | Gets of up to 2.9 s |
| At d068c1ed | 348, 347, 351 | 0, 1, 0 | 116/153, 123/1,085, 106/142 | 0, 0, 0 | 29/83, 30/83, 32/86 |
| **As it stands** | 347, 346, 349, with about 200 large puts | 0, 0, 0 | 122/149, 123/458, 119/147 | 0, 2, 2 | 31/84, 30/84, 29/84 |

Those runs gave up refused puts while deletes went on, so the disks ended 73 to 76% full, which flatters the last column. With retries (d068c1ed) they stayed 82% full, served 310 to 316, and failed none.
The puts that had been refused then kept the disks overloaded: refusals went on for under 10 s on two seeds, and under 40 s on one. After 100 s at 200, all three seeds kept the limits at 142 at once.

**The first real run timed out 11 large puts**, all let in before shedding began, five seconds into the surge. Small gets then kept most of the disk, and those puts took up to 11 s. So first reads now give way to such a pile.
The same change doubled the wait and the depth that first reads are allowed, after a crowd of readers was refused just after an overload. The two were not measured apart.

## On real processes

Commit 899405ad, which also has the flash cache and the new pace of rebuilds, ran on platter on an otherwise idle virtual machine of 32 cores. For the surge it took turns with a210aeeb. These are all of the runs.
Each had new data, and three or four clusters ran side by side, so the two commits had different neighbours. No answer was wrong, and platter was late at most 0.01 times a second.

    cargo xtask bench platter --settle-seconds 15 --rate 142 --surge 360 --seconds 45

| 45 s at 360, then 45 s at 142; runs 1, 2, 3 | a210aeeb | 899405ad |
|---|---|---|
| Served a second a disk | 316, 326, 319 | 307, 312, 318 |
| Puts over 1 MiB served | 25, 28, 25 | 174, 164, 176 |
| Failures other than `SlowDown` | 324, 344, 332 | **0, 0, 0** |
| p99 of the served | 5,800/1,012, 2,949/1,425, 5,177/1,466 | 138/274, 150/242, 125/211 |
| Seconds after it until nothing fails | 61, 58, 65, about when the runs ended | 11, 4, 11 |
| p99 from 5 s after it | Over 1% failed, the same, 4,588/762 | **59/131**, 37/93, **46/113** |

**So the cliff is gone, but two runs took 11 s to stop refusing, and missed the limits over the 43 s that include those.** That was not traced. Garbage collection that is catching up is a guess.

Misses are bold below. No request failed unless said. Runs are of 60 s, but of 45 in the first two rows and of 40 on twelve disks. "Flash" is 8%, with 0.5% of memory.

| | Rate | p99 of get/put | p99 of puts over 1 MiB | Failed |
|---|--:|---|---|---|
| a210aeeb | 142 | 35/91, 36/91, 41/94 | 594, 477, 485 | |
| Write cache off | 142 | 40/96, 35/90, 35/92 | 750, 471, 549 | |
| Write cache on | 142 | 38/97, 37/94, 42/98 | **1,958**, 557, 647 | |
| | 180 | **52/109, 47/106, 47/107** | 823, 758, 717 | |
| The same, from 90 s after a restart | 142 | 42/96, 37/89, 35/90 | 647, 684, 350 | |
| Flash | 200 | 35/92, 35/96, 37/98 | 651, 766, 696 | |
| | 300 | | **3,539, 2,458, 1,073** | **3,049, 2,185, 3,147** |
| Flash, even popularity | 142 | 37/91, 41/95, 41/97 | 545, 594, 700 | |
| | 200 | | **1,303, 1,655, 2,785** | **416, 977, 677** |
| Flash, twelve disks of 4 GiB | 142 | 31/90, 32/93, 32/91 | 528, 492, 514 | **14**, 0, **5** |
| As a node dies | 142 | 33/90, 37/97, **none** | 528, 469, 807 | **8, 14, 3,152** |
| While it is rebuilt | 142 | **37/101**, 36/88, 36/91 | 938, 803, 635 | **8**, 0, **67** |

- The elevator is unchanged, so that 142 now held with the write cache on shows only that the machine was quiet. It has 2 to 6 ms to spare.
- On twelve disks, nearly all failures whose cause was kept were 507: some of those small disks are full at a mean of 85%. The rebuilds copied 435 to 1,023 MB in their 40 s, and did not finish.
- **The cause of the 3,152 was not kept.** That run was 86% full. The count is about that of all puts to the dead disk's partitions. `coordinator/room.rs` refuses those if a silent member was last nearly full,
  and the other two have under an eighth free. A scene, now among the known issues, shows that refusal. That it caused these failures is only inferred.

## What it costs

- **Between 64 and 128 closed-loop clients of `archive` on three disks now get refusals.** One run each of 25 s on the `hdd` profile, on a busy machine, at d068c1ed: with 64, none was refused.
  With 128, 3.4% were, and 346 a second a disk were served. An earlier release refused none and served 221, while large puts took up to 8.6 s and gets up to 14.7.
- Once a disk sheds, a crowd that retries at once keeps it shedding.
- The count of operations served in an overload flatters, as most refusals are of large requests.
- A put over 128 KiB takes one more round trip while the node's commits take over 25 ms.

## A disk of the old layout

With `--bodies-in-log`, 142 is over twice what a full disk can take. Without shedding the median small put took 4.3 s. With it (d068c1ed) that was 70 to 81 ms, and 138 or more a second were served for two minutes.
**It is not clean.** Free room runs out before any wait is long, and then everything waits at once. 29 requests timed out at that point, and a p99 of 2.5 s came back once.
Having large puts give way to garbage collection that lags made little difference by itself: 6.4 s against 6.8 at the p99 of small puts, and 1.9 against 3.8 at the median of large ones.
To begin shedding on low room alone would refuse every load that runs at full speed on a full disk, so that was not built.

## Toward 180: nothing that was tried pays

With the write cache on, at 142 for 100 s and then 180 for 150 s. The switches are in d0b6ae93 and 53948a5f. One run each, so differences of 5 ms at 180 are chance.

| Only this is changed | 142, seeds 2 and 3 | 180, seeds 2 and 3 | |
|---|---|---|---|
| Nothing | 32/87, 35/87 | 48/102, 50/105 | |
| Commits planned for 64 ms, not 72 | 36/84, 35/86 | 64/129, 70/121 | Commits take 30 ms more of each second at 142 |
| For 60 ms while the disk is less busy, and reads held back sooner | 35/82, 38/92 | 48/98, 55/111 | 40 ms more |
| For 78 ms, and reads held back sooner | 34/92, 36/95 | 44/98, 50/105 | 20 ms less |
| A read that continues where the head is goes first | 32/86, 36/94 | 50/104, 61/119 | |
| And the disk waits 4 ms for the rest of a long get | 33/87, 35/88 | 44/99, 49/102 | No access is saved |
| Pieces are cut once holes are 3%, not 5% | 32/87, 35/89 | 39/93, 53/106 | Collection takes 4 to 15 ms less, and bodies 2 to 16 more |
| Waiting reads go ahead of a commit's flush | 32/86 | 43/95 | Seed 2 only, as are the next |
| Old later reads get a growing share | 32/87 | 42/94 | |
| Ten requests at the drive, not six | 32/87 | 47/102 | |

So the elevator is unchanged. At 180 a disk's second has 390 ms of gets in 33 accesses, 228 of commits in 20, 140 of collection, 140 of bodies and 53 of scrub: 950 in all. At 142 it has 820.
The limits need about 920 or less. Gets are the only large part that can shrink, which is the flash cache's job. In simulation the write cache makes no difference at 142.

The p99 of large puts at 142 was 0.4 s on seed 2 and 0.9 to 1.5 s on seed 3, whatever was changed. It rests on the slowest three of about 290, and the simulator counts objects of up to 128 MiB among them.

## Flash is still slower than d2576b7

Release builds of d2576b7 and of a commit shortly before a210aeeb were profiled once each, at 4,000 `thumbnails` a second on a busy machine. The newer took 10% more samples, but so did code that had not changed, by 8%.
Relative to that code, fresh pages took 1.9% more of the whole, the note of unsettled keys and digests 0.8%, and copying, decoding and task-local values 0.4 to 0.5% each. No single change would win back much, and none was made.

## Address space

glibc reserved 64 MiB for each thread, so a node with slow disks could abort under `ulimit -v`. It is now told to use eight arenas. A node with 70 threads then had 1.6 GiB of address space, against 5.3.
The outside case that had shown the abort was not run to a verdict: it waited for its own clients until it was stopped.
