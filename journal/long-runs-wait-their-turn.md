# Long runs wait their turn

**The problem.** On disks that are 85% full, 180 operations a second missed the limits of 50/100 ms (the p99 of first byte/put).
In simulation a disk's second then has 387 ms of gets, 231 of commits, 143 of garbage collection, 138 of bodies and 58 of scrub: 961 with the index.
A put mostly waits on purpose, for a commit that is planned to end after 72 ms. No change below frees much time. They change who waits.

## The two changes

1. An overdue long run went to the drive beside first reads, and ahead of a commit that was due. Now it does so only after 600 ms more. Reads may make a commit 8 ms late, not 12.
2. Eight unwritten moves of garbage collection filled the write window, so every put waited for a second or more. A hard disk now stops reading victims once moves have half of it.

Simulated, at 180, on seeds 1 to 6, with the write cache on for even seeds:

    hard-disks --workload archive --disks 1 --disk-gib 8 --full 85 --age-turnovers 2 --phase 142x100 --phase 180x150

| | Mean | Worst |
|---|---|---|
| Before | 50/102 | 57/110 |
| Runs spare only first reads, for 200 ms | 40/123 | 41/250 |
| Runs spare only commits, for 300 ms | 50/251 | 56/1,044 |
| Both | 41/102 | 43/161 |
| Both, for 500 and 600 ms | 41/91 | 43/94 |
| **As built**, with the second change | 39/90 | 40/90 |

The second change was not measured alone. Two runs with outliers were traced, and both had puts waiting for write backpressure; none of the six final runs has such an outlier.
At 200, three seeds of six held. The p99 of large puts at 180 stays about 1.3 s. Scrub fell from 4.8 to 4.5 MB/s on seed 1.

## What lost

The switches are in 8a1e76a8 and 2871f2c3. Each ran on three to six seeds.

- Timing the extra wait from a class's last turn, and not from its oldest request: in a surge large gets took 8 to 14 s, and seven requests failed.
- Reading a large get's next windows at once: 0 to 17 ms less of each second, and the same tails.
- Commits planned for 66 ms: large puts took 1.8 s. For 80 ms: puts of up to 102.
- Other lengths of runs, weights of seeks and rules of the cache: no clear gain.
- A wrong guess: that the stalled puts were throttled as large writes. Exempting them changed nothing.

Two look good, and were not built for lack of time. Letting commits with no object bytes wait 60 ms more cut large puts to 0.8 s.
Holding first reads back for a commit that is yet to be sent (`hold=38,late=2`) gave 42/83, against 40/89.

## On real processes

Platter, three disks of 8 GiB, 85% full and aged, four clusters side by side on 32 virtual cores. **Each row and commit had one cluster, measured in successive periods of 33 s.**
These are not three independent runs, and the commits took one turn each. Misses are bold. In a period with a star, the host made platter late over 0.5 times a second.

    cargo xtask full-disks --runs 1 --at-once 4 --cluster "--rate 142,142,142,180" ... -- --settle-seconds 5 --seconds 33

| | Rate | Before, 202f713a | After, 4b48dfbd | Worst p99 of large puts, before; after |
|---|--:|---|---|---|
| Write cache off | 142 | 37/96, 37/96\*, 35/89 | 35/96, 36/88, 34/90 | **1,532**; 651 |
| | 180 | **47/104** | 41/98\* | 889; 713 |
| Write cache on | 142 | 34/99, **39/113**\*, 36/88 | 37/97, 34/90, 39/93 | 516; **1,352** |
| | 180 | 45/98 | **56/126**\* | **1,008; 1,540** |
| Flash | 200 | **40/102**, 38/99\*, 32/89 | 35/98, 33/93, 35/91 | 950; **1,270** |
| | 240 | **72/676, 80 failed** | **40/101**\* | **2,834**; 950 |
| Flash, even popularity | 142 | 39/99, 46/99.8\*, 38/91 | 36/93, 39/94, 40/98 | **3,310; 2,327** |
| | 170 | **53/102** | **65/120**\* | 774; **2,015** |

An earlier run of the same changes (30f4bd65, periods of 45 s) had almost no late answers. At 142, 180 and 200 it gave 38/93, 44/99 and **130/3,441** (7 failed) with the cache off, and 36/96, **40/113** and **80/143** with it on.
With flash it gave 34/95 at 200 and 37/96 at 240, and **1,729 requests failed** at 270. A fourth cluster gave 35/92 at 142, and served 314 in a surge to 360. **Requests failed for 15 s after it**, and from 5 s on it gave 37/94.

**So real processes show less than the simulation.** Puts gained little slack, 180 still misses with the write cache on, and large puts may have got slower.
Why puts miss with the cache on, and why failures outlast a surge, was not traced.

These ran only at 202f713a, and no request failed outside the surge and the 3 s after it:

- Twelve disks of 4 GiB with flash, at 142: 33/93; as a node dies, 33/90; in the rebuild, 36/92. It copied 288 MB in its 33 s, and cannot finish at 85%.
- After a restart, at 142: 45/94, then 36/89. A surge to 360 then served 320. From 5 s after it, **49/100.4**.
- Sizes of 4 to 1,800 KiB, at 80: **43/102**, 44/94, 41/94.

The baseline 8fd3ddf was not measured, and nor were `thumbnails` and `archive` on flash.
