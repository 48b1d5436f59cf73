# The table for hard disks

**The question.** The targets for full hard disks had been [measured on several builds](where-the-time-goes.md), while the elevator and the log on flash were still changing. Which of them does one build meet?

**The method.** Commit 1065c91b on [modelled drives](../tools/platter/README.md), on an otherwise idle machine of 32 cores. Every run had a new cluster and new data, and these are all of the runs. Nothing was tuned. **No request failed, and no answer was wrong.**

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
