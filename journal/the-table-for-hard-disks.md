# The table for hard disks

**The question.** The targets for full hard disks had been [measured on several builds](where-the-time-goes.md), while the elevator and the log on flash were still changing. Which of them does one build meet?

**The method.** Commit 1065c91b, or 9f898d55 where that is said, which has the same store; on [modelled drives](../tools/platter/README.md), on an otherwise idle machine of 32 cores. Every run had a new cluster and new data, and these are all of the runs. Nothing was tuned. **No answer was wrong, and no request failed but in or after a surge.**

    cargo xtask bench platter --disk-gib 7 --settle-seconds 20 --seconds 60 --rate ...
    cargo xtask bench platter --nodes 12 --disk-gib 4 --full 70 --kill --settle-seconds 30 --rebuild-seconds 120 --rate ...

Up to four clusters ran at once, each on cores of its own, which is why the disks have 7 GiB and not 8. A cluster of three had eight cores, but only five for commit 13063706 and behind a CDN; its nodes used under 0.3 of a core each there. One of twelve had 16, or 11 without flash.
A pair is the p99 of a get's first byte and of a put of up to 1 MiB, in ms. The limits are 50/100, and with the log on flash the aim is 20 for puts. Cells have runs 1, 2 and 3, or else their mean.

## Steady, 85% full

| A second a disk | p99 | Puts over 1 MiB, p99 in s | Disk: seek + turn + transfer, ms a second | Processor, ms a second | Roofline | Share of it |
|---|---|---|--:|--:|--:|--:|
| 180, no flash, commit 13063706 | **60.4/115.2**, 48.6/96.3, **65.5/122.4** | 0.93, 0.94, **1.90** | 385 + 271 + 296 | 274 | 215 | |
| 180, no flash | 38.7/91.1, 42.5/97.3, 40.2/90.1 | 0.67, **1.16**, 0.63 | 348 + 257 + 277 | 230 | 215 | 84% |
| 240, the log | 42.0/**20.0**, **62.2**/10.9, 40.2/10.8 | 0.92, **4.18**, 0.64 | 371 + 266 + 285 | 369 | 270 | 89% |
| 284, and the cache | 39.7/**28.4**, 35.6/12.2, 37.4/11.8 | 0.55, 0.36, **1.34** | 303 + 208 + 347 | 447 | 370 | 77% |
| 210, that and even popularity | 41.7/9.8, 42.2/9.2, 43.3/9.6 | 0.76, 0.84, **1.02** | 339 + 233 + 324 | 343 | 270 | 78% |
| 70, the log, even, 32 KiB to 1 MiB | 48.9/10.8, 48.6/9.7, 48.1/9.3 | | 392 + 277 + 193 | 147 | 111 | 63% |

Ageing wrote over the spare room 3.6 to 4.6 times. Disks ended 84.2 to 85.9% live, and free room stayed between 4.3 and 6.6%.

**The rooflines** are the rates at which a disk is never idle. The first four are from the review of commit 13063706, and count the garbage collection of this fill. Behind a CDN, 100 operations need 790 ms for their gets and 70 ms to write three copies, and scrub takes 40 ms a second.

- **240 has no slack.** In the run that missed, the disks were 97% busy, against 88 and 92% in the others, and the extra time was mostly seeks. Free room fell from 5.1 to 4.3%. The model's drives answered on time, so it was not the machine. It was not traced. A guess is that this sample of 27,000 sizes had large objects among its popular keys, in a cache of 43 MB a node.
- **Larger puts pass a second in one run of three, in every row.** Such a p99 is the third or fourth slowest of about 300 puts, of which one in 450 is over 8 MiB. The slow ones were not traced.
- **Behind a CDN, gets have 1 to 2 ms to spare** with the disks 86% busy. Every get seeks, so the queue at the disk is the p99. 85 was not tried again.

## Through a death, 70% full and then 76%

The node is killed at 0 s, and given up at 30 s.

| A second a disk | From 0 s | 30 s | 60 s | 90 s | 120 s | Rebuilt in, s | Puts over 1 MiB, s | % free at the death, least, and last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 142, no flash | 37/92 | 43/93 | 38/90 | 36/88 | 34/87 | 59 | 0.57 | 8.2, 7.3, 7.4 |
| | 38/95 | 39/93 | 39/91 | 34/88 | 35/88 | 58 | 0.64 | 8.4, 7.1, 7.7 |
| | 39/94 | 45/95 | 43/97 | 39/93 | 37/93 | 70 | 0.73 | 8.5, 7.1, 7.6 |
| 190, the log | 40/10 | 43/15 | 39/11 | **59/96** | 38/11 | 109 | 0.82 | 11.9, 6.9, 7.6 |
| | 38/9 | 39/12 | 39/11 | 36/9 | 37/12 | 89 | 0.46 | 9.3, 6.7, 7.7 |
| | 37/10 | 40/12 | 40/10 | 39/11 | 40/16 | 101 | 0.60 | 11.9, 7.3, 7.7 |
| 220, and the cache | 36/14 | 36/13 | 36/15 | 46/**36** | 34/14 | 84 | 0.47 | 9.9, 7.4, 7.9 |
| | 33/11 | 36/14 | 36/13 | 32/12 | 34/13 | 80 | 0.61 | 9.4, 7.1, 8.1 |
| | 40/**26** | 36/14 | 34/12 | 38/**24** | 35/16 | 99 | 0.38 | 9.3, 7.1, 7.9 |

| A second a disk | Disk while the node is dead | In the rebuild's first 30 s | Processor then | A survivor's load, as a share of the roofline |
|---|--:|--:|--:|--:|
| 142, no flash | 338 + 240 + 228 | 385 + 291 + 265 | 293 | 72% |
| 190, the log | 346 + 240 + 259 | 371 + 282 + 283 | 434 | 77% |
| 220, and the cache | 280 + 182 + 281 | 322 + 232 + 320 | 487 | 65% |

- **142 without flash held in all fifteen stretches,** with 3 to 13 ms to spare for puts. An earlier build had missed in two of three runs. No change is known to have mended that, so three runs do not show that it is gone.
- **The miss at 190** came late in the rebuild, when disks are fullest, as [before](where-the-time-goes.md#through-a-death-among-twelve). It was not traced.
- **Two runs at 190 were still aged too little.** Ageing stops when three rounds leave free room within 1% of the disk, and a slow fall passes that. After 3.7 turnovers 13% was free, and after 4.5 or more, 9 to 11%. So `full-disks` now asks for 4.5. In every run, free room had stopped falling by the end.
- A rebuild at 190 takes 1.4 to 2.4 times [its limit](a-death-at-the-peak.md#the-limit).
- Commit 13063706 was not run through a death again.

### With even popularity

These are of commit 9f898d55. The first had 4.5 turnovers or more and 20 s to settle, and the second 10 s, and 210 s for its rebuild.

| A second a disk | The worst 30 s, gets and puts apart | Rebuilt in, s | Puts over 1 MiB, s | % free at the death, and last | Disk while dead | In the rebuild | Share of the roofline |
|---|---|---|---|--:|--:|--:|--:|
| 170, the log and the cache | 45/11, 44/**85**, 45/11 | 100, **over 120**, 120 | 0.80, **1.07**, 0.80 | 9.4, 7.9 | 368 + 237 + 306 | 369 + 254 + 319 | 69% |
| 70, the log, 32 KiB to 1 MiB | **53**/12, **55**/12, **54**/12 | 190, 201, 194 | | 8.6, 7.2 | 468 + 296 + 180 | 468 + 316 + 183 | 69% |

At 170 the load ended 120 s after the node was given up, which was too soon for one rebuild. Its last 30 s had the 85.

**Behind a CDN no put is shed any more,** where an earlier build at 74% full shed over 1%. But gets missed in 23 stretches of 24, by 0.4 to 4.8 ms.
They miss as much in the first 30 s, before anything is copied, with the disks 94% busy. So no pace of copies and no rule for shedding can mend it, and none was tuned.
`hard-disks` agrees, on two seeds: at 70, gets took 53 and 54 ms while the node was merely dead, and one seed shed 16 requests in the rebuild. Those runs were stopped before their rebuilds ended.
At 60, both seeds held in every 30 s to the rebuild's end, with 49 ms at worst. That rate was not run on real processes.

## What events, encryption and a second site cost

Commit 9f898d55, at 142 with no flash. The five clusters and that of the next section ran at once, on five cores each, or seven with the second site. Each had three disks of 6 GiB.

    cargo xtask bench platter --disk-gib 6 --settle-seconds 15 --seconds 60 [--events | --encrypted]
    cargo xtask bench platter --disk-gib 6 --settle-seconds 10 --seconds 40 --age-turnovers 2 --full 75 --versioning [--second-site]

| | p99 | Puts over 1 MiB, s | Disk | In all | Processor |
|---|---|---|--:|--:|--:|
| Plain | 37.9/91.1, 39.2/91.1, 36.1/89.1 | 0.74, 0.62, 0.44 | 309 + 232 + 244 | 785 | 189 |
| Events | 38.4/92.7, 37.1/91.6, 36.9/91.1 | 0.54, 0.53, 0.47 | 306 + 234 + 249 | 789 | 201 |
| Encryption | 39.9/**102.9**, 39.7/92.2, 38.7/95.7 | 0.45, 0.67, 0.47 | 317 + 238 + 259 | 813 | 216 |
| Versioning | 37.6/95.7, 39.4/90.6, 37.1/94.7 | 0.38, 0.40, 0.42 | 297 + 257 + 292 | 846 | 193 |
| And a second site | **51.7/122.9**, 39.7/95.7, 40.4/92.2 | **1.57**, 0.46, 0.82 | 325 + 295 + 305 | 926 | 300 |

- **Events cost the disks nothing that shows,** and 6% more processor time. The webhook got about 9,500 records a run, with a p99 of 286, 293 and 268 ms after their writes. The bench counts them, and does not match them with the writes.
- **Encryption** takes 14% more processor time. Its disks were 4% busier, which is within the spread of the runs.
- **A second site takes 80 ms of each disk's second,** mostly in seeks and turns, and 55% more processor time. Its lag was at most 2 s. Without flash that leaves no slack at 142. It was not measured with flash.
- **Both misses were in run 1,** in which the host kept the processors waiting for 134 s, against 2 and 1 in the others. They count all the same.
- **The versioned rows are not steady.** A delete there frees no room, so the disks were aged without versioning, and filled from 75 to about 85% while they were measured. The second site had no timing, and had taken the old objects before the disks got theirs.

## Cold caches, and a surge

The same commit, with `--rate 190 --flash-log-percent 1 --restart --surge 560 --settle-seconds 0 --seconds 30`. The surge is twice the roofline, and 190 follows it.

| | Runs 1, 2 and 3 |
|---|---|
| The first 30 s after a restart, with no failure | 45.3/17.0, **59.9**/13.7, 48.4/12.0 |
| Served in the surge, a second a disk | 443, 445, 431 |
| p99 of what was served | 479/291, 358/194, 440/174, and 8.5 to 9.0 s for larger puts |
| Failures other than `SlowDown` | 0, **9**, 0 |
| Seconds until nothing fails, of 5 allowed | **11, 18, 10** |

More is served than the roofline, which is for the whole mix. **Recovery is a miss,** and over 1% of the requests from its fifth second on failed. The summary kept neither the cause of the nine failures nor those of the later ones, and neither was traced.
A guess is that the surge uses up the free room of so small a disk, and that puts are shed until garbage collection has made it again.

## The wear of flash

For each byte that a disk stored, its log on flash was written 0.32 to 0.35 bytes with `archive`, in six runs, and 1.09 to 1.10 with sizes of 32 KiB to 1 MiB, in three. The cache was written 0.11 at 170 with even popularity.
A node of twelve disks at 142 stores about 190 MB a second, so its logs take 5.5 TB a day. The manual had reckoned with 4.9.
