# Where the time goes on full hard disks

**The question.** Before and after each large change, what limits the main job: `archive` on full hard disks, through a node's death?

**The size.** Lanternfold has 1,800 disks of 16 TB. These runs have three disks of 8 GiB, or eight of 4 GiB for a death, as that is what one machine's memory holds for four clusters at once.
No real hard disk was at hand, and separate machines have none either, so more machines would not have answered this. The disks are [modelled block devices](../tools/platter/README.md) under real processes.

**The method.** `cargo xtask bench platter --age-turnovers 2 --settle-seconds 20 --seconds 45`, on an idle machine of 32 cores, with eight for each cluster. Old and new took turns, three runs each, with new data.
Disks were 85% full, or 74% before a death, with the write cache off, scrub running, and memory caches of 2%. Flash is a file in memory, so its flushes cost nothing. No answer was wrong.
A range is over the three runs. A pair is the p99 of a get's first byte and of a small put, in ms, and the limits are 50/100.

## The limit

A disk moves 193 MB/s and takes 10 ms to reach a place. Each 100 operations write three copies of 3.6 MB, which takes 55 ms, and their gets take 213 ms at the hit rates of the simulator. Scrub takes 40 ms a second.
So a disk that never moved a byte twice, and never sought for a write, could serve **358 a second**. The review of commit 13063706 counted 270 with the garbage collection that a fill of 85% needs, and 215 with the seeks for commits too.

## Before and after the elevator and the log on flash

"Before" is commit 14b00258. "After" adds the first drafts of [the elevator](the-nearest-long-run.md) and of [the log on flash](the-log-on-flash.md). The rows without flash show the elevator alone.
In the rows with flash, both builds have 1% of the disk's size: before as a cache, and after as the log.

| Operations a second a disk | | Typical get/put | p99 | Failed | Disk: seek + turn + transfer, ms a second | Disk idle | Processor, ms a second |
|---|---|--:|--:|--:|--:|--:|--:|
| 142, no flash | Before | 0.9/57 | 36-38/92-93 | 0 | 332 + 241 + 259 | 17% | 211 |
| | After | 1.0/58 | 35-38/90-92 | 0 | 294 + 227 + 252 | 23% | 216 |
| 180, no flash | Before | 0.9/63 | **50-74/123-219** | 0 | 384 + 272 + 302 | 4% | 260 |
| | After | 0.9/60 | 39-42/92-96 | 0 | 330 + 254 + 287 | 13% | 254 |
| 220, flash | Before | 0.8/68 | **50/121 at best** | 393, 0, 0 | 390 + 250 + 329 | 3% | 298 |
| | After | 0.9/2.1 | 40-44/12-13 | 0 | 298 + 228 + 357 | 12% | 370 |
| 240, flash | Before | 0.8/70 | **over 1% failed** | 1,527, 2,179, 1,125 | 396 + 250 + 331 | 2% | 323 |
| | After | 0.8/1.9 | 41-45/11-12 | 0 | 307 + 243 + 378 | 7% | 381 |
| 70, flash, even, 32 KiB to 1 MiB | Before | 33/121 | **over 1% failed** | 591, 606, 618 | 449 + 253 + 287 | 1% | 168 |
| | After | 24/4.4 | **61-64/471-1,557** | 0 | 411 + 253 + 314 | 2% | 189 |
| 85, the same | Before | 36/182 | **over 1% failed** | about 2,800 | 473 + 265 + 257 | 0% | 185 |
| | After | 27/1,114 | **over 1% failed** | about 2,900 | 475 + 279 + 231 | 1% | 183 |

Times are means of the three runs, and the typical request is their median. A node's sending is part of its processor time, as it is over loopback: at 240 it passes on about 17 MB of puts a second, by arithmetic.

**The disks are the limit in every row.** A node computes for under 0.4 of a core, and otherwise waits for its disk, or without flash for the next commit, which is the 57 ms of a typical put.
At 240 the log on flash is at 89% of the 270, and 67% of the 358. Transfer is now the largest part: the disk moves 78 MB/s where clients put 26 for each disk, counting all copies.

**The last rows are the worst gap.** Every get seeks, and garbage collection moves 1.5 bytes for each byte put. It does not keep up: free room falls from 2% to 0.7%, and then puts wait for it.

## A node dies, at 142 with no flash

The node is killed, and given up 30 s later. The load goes on for 120 s more.

| | Before | After |
|---|--:|--:|
| Failed | 28, 0, 0 | 0 |
| The first 30 s | 39-47/**104-142** | 38-40/**101-205** |
| The worst 30 s of the rebuild | **67-78/123-131** | 43-46/96-**104** |
| Disk while the node is dead, ms a second | 386 + 265 + 236 | 349 + 248 + 230 |
| Disk in the rebuild | 420 + 283 + 273 | 389 + 285 + 280 |
| Half, 90% and all of the survivors had their copies | none within 120 s | none within 120 s |

**The limit of the rebuild** is to read and write the dead disk's 3.2 GB once on seven others: 5 s if they were idle, and 28 s in the 17% of their time that clients leave.
There is no tail to speak of: all seven were still copying at the end, each with its disk 95% busy. So the cure is less work for each byte copied, and not to spread it.

## With the cache, and after the first tuning

The same method, with runs of 60 s. All have the log on flash. "Before" is commit 1807561c, in which objects of medium size leave flash for small extents. "After" adds the first form of a3906738, which ranks copies below clients and sheds earlier.
The host delayed the third run of "after" by 270 processor seconds, against 4 to 82 in the others, and that run has its worst steady figures.

| Operations a second a disk | | Typical get/put | p99 | Failed | Disk: seek + turn + transfer | Disk idle | Processor |
|---|---|--:|--:|--:|--:|--:|--:|
| 284, cache of 8% | Before | 0.8/1.9 | 34-36/10-13 | 0 | 245 + 180 + 368 | 21% | 448 |
| | After | 0.9/2.0 | 33-40/11-26 | 0 | 242 + 176 + 360 | 22% | 481 |
| 210, cache, even | Before | 1.0/1.9 | 40-43/10-11 | 0 | 289 + 207 + 340 | 16% | 365 |
| | After | 1.1/2.0 | 42-48/11-23 | 0 | 289 + 209 + 345 | 16% | 406 |
| 70, even, 32 KiB to 1 MiB | Before | 19/3.5 | 46-**52**/11 | 0 | 390 + 284 + 234 | 9% | 178 |
| | After | 19/3.5 | 45-49.9/11-16 | 0 | 373 + 273 + 222 | 13% | 180 |
| 85, the same | Before | 21/3.8 | **54-55**/9-11, or failing | 1,587, 0, 0 | 435 + 303 + 238 | 2% | 212 |
| | After | 22/3.7 | **54-60**/11-47 | 0 | 419 + 307 + 246 | 3% | 223 |

At 284 the disk is idle for a fifth of its time, so the limit is higher, and was not sought. The review's ceiling for that row is 370, and for the next 270.
Puts over 1 MiB had a p99 of 0.3 to 0.7 s in those two rows, and once 1.07 s. Small extents for medium objects cut the bytes moved for each byte put from 1.5 to 0.6, and free room is now steady at 70.
What is left at 85 is seeks: 90 reads a second, of which 60 are gets.

| A node dies at 190, and the load goes on for 180 s of its rebuild | Before | After |
|---|--:|--:|
| The first 30 s | 39-44/11-19 | 38-46/13-42 |
| Failed, in the rebuild | **349, 2,786, 3,900** | **190, 5,139, 2,904** |
| MB copied, of 3,200 | 1,977, 1,424, 1,463 | 2,988, 2,762, 2,617 |
| Free room | From 8% to 3.2-4.2 | From 8% to 4.2-4.6 |
| Disk while the node is dead | 364 + 250 + 275 | 355 + 244 + 256 |
| Disk in the first 30 s of the rebuild | 373 + 278 + 304 | 367 + 281 + 298 |
| Half, 90% and all of the survivors had their copies | none within 180 s | none within 180 s |

**This is what stands in the way.** Ranking copies lower nearly doubled what is copied, and did not end the failures. The disks are 95% busy, and their free room halves. The report did not keep the failures' causes; in simulation they are puts that are shed.
Seven survivors each take 14% more gets and 14% more data, which Lanternfold's 1,788 would not. So the next runs should have more disks, and pace copies by free room.

**A wrong guess.** I took the ageing to need minutes, and planned for few runs. It takes 40 to 90 s, and six runs of four clusters take half an hour.

## Through a death among twelve

Twelve nodes of one disk of 4 GiB, two clusters at a time, with [the changes to copies](a-death-at-the-peak.md). The node is given up after 30 s. Each run has new data. No answer was wrong. The earlier build was not run on twelve.

The first runs were 74% full, and 80 to 81% after the rebuild. They had a pace of a tenth of the slack a second, seventeen marks for the dead node, and checkpoints that waited their turn.

| A second a disk | The worst 30 s of each run | Puts shed | Rebuilt in, s | Disk in the rebuild | Processor |
|---|--:|--:|--:|--:|--:|
| 142, no flash | 44/97; 43/**115** | 0; 0 | 85; 86 | 382 + 301 + 270 | 329 |
| 190, the log | 43/38; 40/**3,326**; 39/14 | 0; **56**; **4** | over 120; over 120; 100 | 354 + 275 + 298 | 444 |
| 220, and the cache | 46/**1,876**; **55/126** | **64**; 0 | over 120; 92 | 310 + 230 + 356 | 581 |
| 170, that and even | 43/11; 44/16 | 0; 0 | 111; 102 | 348 + 255 + 322 | 457 |
| 70, even, 32 KiB to 1 MiB | Over 1% failed, twice | **1,467; 2,090** | about half in 120 | 455 + 308 + 212 | 246 |
| 190, the log, **eight nodes** | **877/1,450** | **588** | three fifths in 120 | 362 + 272 + 310 | 453 |

The miss without flash was in the first 30 s, which led to the quicker marks. The two of seconds were in the rebuild's last 30 s, when disks are fullest. Behind a CDN, gets miss already while the node is merely dead, at 52 ms, with the disks 96% busy.

The last runs were 70% full, and 76 to 77% afterwards. They add the slower pace, the quicker marks, prompt checkpoints, and long bodies that stay out of the log. So the fill and the code changed together. **No request failed.**

| A second a disk | The worst 30 s of each run | Rebuilt in, s | Half, 90% and all of the survivors done, median | Disk while dead | In the rebuild | Processor |
|---|--:|--:|--:|--:|--:|--:|
| 142, no flash | 48/**109**; 42/**142**; 40/95 | 80; 80; 73 | 63, 67, 79 | 344 + 243 + 237 | 383 + 293 + 266 | 306 |
| 190, the log | 41/14; 45/19; 42/13 | 91; 138; 96 | 79, 91, 92 | 357 + 244 + 262 | 376 + 277 + 285 | 420 |
| 220, and the cache | 40/19; 38/18; 38/15 | 93; 82; 82 | 67, 80, 81 | 296 + 190 + 298 | 322 + 231 + 333 | 501 |
| 170, that and even | 45/11; 46/10; 45/11 | 110; 97; 89 | 77, 90, 94 | 365 + 234 + 301 | 369 + 257 + 319 | 431 |

- **A rebuild takes one and a half to two times [its limit](a-death-at-the-peak.md#the-limit),** with the disks 89 to 95% busy. Puts over 1 MiB had a p99 of 0.35 to 1.03 s.
- **The rows with flash were aged too little.** Free room was 9 to 12% and still falling when the node died, so garbage collection of the platter began only in the rebuild. It then stayed at 7 to 8%, for a minute after the end in most runs.
- **Without flash, puts have 5 to 10 ms of margin.** The 109 was in the rebuild's first 30 s, in a run that the host delayed by 127 processor seconds, against 2 to 24 in the others. The 142 was in the first 30 s, so the quicker marks have not ended that miss. It was not traced.
- **Steady traffic behind a CDN** ran beside these, on three disks of 6 GiB at 85%. Gets missed in both runs that ended: 51 and 52 ms at 70, and 58 and 60 at 85. Nothing failed and free room was steady. A third run broke while it was filled, for a reason that the report did not keep.

## Work that is not in main

Each is whole or nearly so, but had too few seeds. The commits are in the history, merged with none of their changes.

| Commit | What |
|---|---|
| 90e0f337, and the six before it | Three fixes of known issues: paused machines that end a lock, a wrong 304, and with versioning a failed put that covers a conditional one |
| 91b40917 | Lanes as a choice in `create-bucket`, the console and `cairn import`; `status` names a folder that outgrows them. It has since been taken. |
| 7012dca3, 7c2e7c1d | Stricter checks of the feed, and of flash that goes back unseen |
