# The nearest long run, and copies that rank last

**The problem.** Full hard disks held 142 operations a second, but not 180, and not 142 through a node's death. An overdue long run went to the drive beside first reads, and a rebuild makes runs overdue all the time.
The review of commit 13063706 had a prototype, and commit 7bd63bcb a part of it.

Figures are **simulated**, and single runs, unless said. Pairs are the p99 of first byte/put in ms, and misses are bold. The load is `archive`, with the write cache off and scrub running.

## What each change to the elevator gains

    hard-disks --workload archive --disks 1 --like-16tb --full 85 --age-turnovers 3 --seed 1 --phase 142x100 --phase 200x200

The second figure of each cell is of `--disk-gib 8 --seed 2`. Each row leaves out one change, and was forked from the same aged cluster. Videos were then still put whole.

| At 200 | p99 | Busy, ms a second | Without scrub | p99 of large gets, s |
|---|---|---|---|---|
| All changes | 40/88; 40/89 | 910; 939 | 848; 886 | 0.7; 0.8 |
| An overdue run goes beside first reads at once, not after 600 ms | **51/104**; 49/97 | 922; 957 | 854; 900 | 1.4; 0.7 |
| The most overdue run goes first, not the nearest | 40/87; 41/88 | 947; 973 | 875; 912 | 0.7; 0.9 |
| Commits of deletes do not wait 60 ms more | 41/87; 41/89 | 942; 969 | 891; 928 | 0.8; 0.8 |
| No whole large gets: no lingering, no holding of first reads, and neither of the next two | 39/93; 39/93 | 938; 974 | 885; 933 | 1.2; 1.0 |
| Five windows ahead, not nine | 41/88; 41/89 | 927; 958 | 867; 912 | 0.8; 0.8 |
| No higher quote while the head is at a large get | 40/87; 40/89 | 920; 954 | 857; 906 | 0.6; 0.7 |

So only the first mends the tails, and the others each free 10 to 45 ms. The limit on unwritten moves is that of 7bd63bcb, and was not measured again.

**On real processes,** with three disks of 8 GiB on platter, three runs each: 180 went from 50 to 74/123 to 219, to 39 to 42/92 to 96. With a first draft of the log on flash, 240 gave 41 to 45/11 to 12. No request failed in those.

The prototype's way to let deletes wait also put off the timer of an idle drive. By reading, a put that came next could then take 110 ms. Here only the deadline moves.
The nearest run alone let a backlog of gets keep garbage collection out until it starved, so that now goes first once it is overdue.

## Where a second goes

Three disks of 8 GiB, 85% full. The ceilings are the review's arithmetic. It has commits at 200 ms, and no lazy deletes.

| | Rate | Ceiling | p99 | Gets | Commits | Bodies | Collection | Scrub | All |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|
| No flash | 180 | 215 | 38/87 | 357 | 205 | 126 | 153 | 60 | 904 |
| Log of 1% | 240 | 270 | 38/4 | 461 | 0 | 157 | 250 | 43 | 931 |
| That log, and a cache of 8% | 284 | 370 | 34/4 | 383 | 0 | 198 | 235 | 56 | 893 |

## A node's death

The first rig had four nodes of two disks, 62% full, so each survivor gained a third more load. A copy's age then counted as a client's does, and a rebuild's queue is always old.
Counting from when copies were last served, with a longer deadline and a handicap, turned the first 100 s from **65/115**, 269 refused, into 49/96 and none, for 4% less copied. The next 100 s got worse, 56/417 against 59/119, as room ran out.

Three more changes were measured only together. A copy's reads go with their neighbours. Its body is written after those of clients, one piece at a time. And a long body splits no extent while large writes are throttled, but once a second.
These are of eight disks of 2 GiB, 75% full, at 142:

| | First minute of the rebuild | MB/s | Second minute |
|---|---|--:|---|
| Without them | 42/95; its worst 30 s **43/146** | 14.6 | 39/93 |
| With them | 39/88; 39/89 | 17.1 | 38/91; its worst 30 s **39/106**; **8 puts found a disk full** |
| And large writes throttled a quarter of the headroom sooner (kept) | 41/91; 43/91 | 15.3 | **45/1,259, 4 failed** |

By the second minute single disks are at 95% of their capacity, so those cells tell more of chance than of the changes. **The last change has shown no gain.** It is kept by reasoning: with extents of 1 MiB, small puts were left less than a second.
Collection that is short of room then lost its handicap, and copies came to yield to any collection that waits. Neither was measured alone, and the second not at all.

Eight disks of 4 GiB, 70% full, with all but that last change. The node is given up after 10 s.

    hard-disks --workload archive --nodes 8 --disks 1 --disk-gib 4 --full 70 --age-turnovers 1 --rebuild-after-seconds 10 --kill-in 2 --phase ...

| | First 30 s | Next 60 s | Next 60 s | Refused | Rebuilt in |
|---|---|---|---|--:|---|
| No flash, 142, seed 8 | **42/167** | 40/89 | 36/89 | 0 | 84 s |
| Log of 1%, 190, seed 6 | **41/361** | 40/95 | 38/38 | **466** | 137 s |

**So a death is not yet borne within the limits.** Both runs were aged too little, so collection had hardly begun and intake was not paced at first. The first 30 s were not traced. With flash, the log has room for about four seconds of puts.

## Shedding

**Before the log spills.** A disk refuses large puts once its flash has been 80% full for two seconds. On eight disks of 2 GiB at 220, whose flash holds two seconds of puts, the first minute of a rebuild gave
**546/3,836** and 140 timeouts with no such rule. Refusing at once gave **43/1,395**, 1,507 refusals and no timeout until the next minute, which had four. The two seconds are a guess, and were not compared with that. On 16 TB the flash holds over two minutes.

With the log and the cache, three disks were offered 600 for 30 s. They refused 13% and failed none. Back at 284 they refused 364 more within 20 s, and none after that.

Quick commits no longer show that the platters are idle. So a put over 1 MiB always asks its disks first, and one over 128 KiB does if its node has a hard disk. That costs flash one more round trip for the former, which was not timed.

**A crowd of uploads.** 63 clients that each send four parts at a time were all let in before any had waited. Each window then queued for about as long as its timeout.

    hard-disks --size 1MiB..64MiB --parts-at-once 4 --mix 0,1,0 --disks 1 --disk-gib 16 --objects 30 --closed-loop --phase 2x10 --phase 21x20

| | Failed other than by `SlowDown` | p50 and p99 of a part, s |
|---|--:|---|
| Before | 5 | 14.6, 25.4 |
| A window in a long queue gets as long as a commit does | 1 | 14.2, 24.4 |
| And a disk keeps at most 80 streams, counting those that it has just admitted | 0 | 10.8, 21.6 |

With 255 clients none failed either. The disks wrote 64 MB/s, as bodies lie on the inner tracks and each commit takes the head away from them.

## Not done

- Copies do not read from the flash cache. It was written, and left out unmeasured.
- Even popularity, other sizes and cold caches were not run with these changes.
