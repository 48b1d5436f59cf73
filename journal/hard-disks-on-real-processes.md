# The new elevator on real processes

[The elevator](an-elevator-with-deadlines.md) and [small extents](bodies-in-small-extents.md) held 142 operations a second on simulated models of 16 TB. On disks of 8 GiB they missed it in simulation, and **collapsed on their first real run**.
This entry has what was changed in the cache, the reads and the elevator. Latencies are the p99 of first byte/put in ms, against limits of 50/100. The write cache is off unless said.

## What was wrong

- **The cache threw away what it should keep.** Every unread entry was worth nothing, whatever its size. So one put of 1 MiB pushed out 70 small objects, each as likely to be read.
- **A get that passed a busy home by filled no cache**, so the busier the disks, the colder the caches.
- **Healthy members were recorded as behind**, as each writes a body when it has the time. The new epoch then makes small puts wait for all bodies.
- **A disk that ran out of free extents never recovered.** Garbage collection hurried only once clients were already waiting. It then read short stretches, queued behind bodies and long gets, and moved 5.8 MB/s.
  By then bodies go to the log, which makes room dearer still. Three real runs ended so, with a p99 of seconds and 3 to 22% of requests failed.
- **Scrub got 3 MB/s**, where a pass in 30 days needs 5.2.

## Each change alone

Simulated, seed 1, one run each. Any change shifts the whole run, so the tails differ by chance too. The accesses are the steadier figure.

    KNOBS=… hard-disks --workload archive --disks 1 --disk-gib 8 --full 85 --age-turnovers 2 --phase 142x20 --phase 142x90 --phase 180x90

At 49d19f5f, which has the switches and the old high watermark:

| Only this is on | Accesses of gets a second, at 142 | Their ms | 142 | 180 |
|---|--:|--:|---|---|
| Nothing | 40.6 | 404 | 48/273 | 59/521 |
| An unread entry counts as a quarter of a use | 31.7 | 353 | 41/94 | 54/341 |
| What is read elsewhere is sent to its home's cache | 35.4 | 375 | 43/94 | 60/1,216 |
| Five windows ahead, not two | 40.6 | 410 | 51/100 | 68/981 |
| Scrub pays for what it read beyond its allowance | 40.9 | 422 | 47/135 | 72/685 |
| All, and a learnt commit deadline | 28.8 | 329 | 42/111 | 93/1,237 |

Reading ahead saved no access, against an estimate of two a second. The p99 of a large get fell from 1,400 to 853 ms, which may be chance. Bodies are written in runs of only 1.6 MB, which is the likely reason.

At 58ce00ad, with those four on, the lower watermark (`burst=0`) and `--phase 100x40 --phase 142x120 --phase 180x120`:

| Only this is changed | 142 | 180 | Kept |
|---|---|---|---|
| Nothing | 37/92 | 50/98 | |
| Scrub reads 2 MiB at a time, not 4 | 37/92 | 61/115 | 4 MiB: 6.2 MB/s for 74 ms of each second, against 5.8 for 83. At 180, 4.0 MB/s against 2.6 |
| A seek counts twice in a quote, not four times | 34/92 | 53/102 | Twice, on this weak evidence |
| No longer wait for a member's body | 37/92 | 50/98 | The wait, though **it showed no gain here**: 5 records at 180 against 6 |
| Urgent collection queues with bodies and gets | 37/92 | 50/98 | Its own class. This run hardly ran short of room |
| Collection's deadlines doubled | 36/92 | 47/99 | No: running out of room costs too much |
| A body's deadline halved | 40/93 | 56/107 | No |
| An idle disk gathers for 60%, not 40% | 40/93 | 51/278 | No |
| A quote counts all of an overdue run, not half | 37/92 | 60/109 | No |
| Reads are held back for a commit at 5%, not 12% | 38/91 | 63/1,154 | No |
| Pieces are cut once holes are 5%, not 2% | 38/92 | 52/98 | No |
| The old watermark | 43/96 | 69/1,351 | No |

Two later changes were not measured alone. Collection now hurries from halfway between the watermarks, in long stretches. And commits are planned for 72% of the limit, as 75% gave puts a p99 of 101 ms on real processes.

## What failed: a commit deadline that is learnt

In 49d19f5f (`commit_target.rs`) the deadline fell by 1% of the limit after each commit that took over 90%, and regained that over 100 timely ones, between 60 and 80%.
On real processes in overload it sat at 60%. Commits are late mostly because the disk is too busy, and an earlier deadline makes it busier: in simulation they took 248 ms of each second at 180, against 203 to 209. So the deadline stays fixed.

## What it costs

- A large object that was just put is seldom cached once the cache is full of small ones, so its first get reads the disk.
- A small get that passes its home by costs one more message, with the bytes. Flash never quotes a wait, and so never sends one.
- A long get from a hard disk holds 6 MiB, not 3, while under a quarter of the memory for bodies is in use.
- A streamed put waits up to 1.6 s longer for a member that hangs, until that is recorded as behind.

## A wrong guess: the first real runs measured the old layout

Disks are filled and aged with platter's timing off. The store then takes them for flash, and so writes every body to the log, with no band. That was found late, from the free room after ageing (8.4%) and the lack of holes.
So the collapses above were of disks in the **old layout**, and say more about taking over such a disk than about the new one. The changes to collection were made for that wrong reason, and did not prevent a fourth collapse at 160.
Such a disk gave 75/1,720 at 142, and lost room. The remedy for measuring is `--set storage.rotational=true`.

## Where it stands, at abc33418

Simulated, with `--phase 100x40` and then 120 s at each rate. Real: one cluster of three disks of 8 GiB with that setting, 83 to 84% full, 60 s at each rate, a development build, and a machine at a load of about 100 on 32 cores.
No request failed, no answer was wrong, and platter was late 0.1 times a second.

| | 142 | 160 | 180 | Puts over 1 MiB at 142, p99 | Scrub at 142, MB/s |
|---|---|---|---|--:|--:|
| Simulated, seed 1 | 37/87 | 42/90 | 48/91 | 1,413 | 5.6 |
| Seed 2 | 37/87 | 39/90 | **52**/97 | 939 | 5.6 |
| Seed 3 | 34/86 | 44/**208** | **57/571** | 775 | 6.3 |
| Real | 45/**103** | **59/108** | **80/471** | 1,311 | |

At 180 the simulated disk is 98% busy: gets 428 ms, commits 224, bodies 177, collection 121 and scrub 31. The real one was 85% busy at 142, and 96% at 180.
The roofline assumed 11 commits a second and whole bodies. There are 20, and bodies lay in pieces of 2 MiB, which has [since changed](small-extents-on-small-disks.md).

Not measured: the write cache on, flash, and a lightly loaded disk. A record as behind still makes small puts wait for every body on the disk, which is the likely cause of each put p99 over 200 ms.

## One refusal of promised room

At abc33418, seed 678 of the store's simulator ends with "room was promised and could not be made", on a disk that seeks and has small extents. No data was lost.
It has since been [traced and fixed](attacking-small-extents.md). 7,500 other seeds passed at abc33418.
