# What the flash waited for

**The problem.** With the log on flash, a node's death at 190 operations a second a disk had up to 5,139 requests refused, while free room fell from 8% to 4%. And traffic behind a CDN missed the limits at 85.

All figures are **simulated**, and single runs. Pairs are the p99 of first byte/put in ms. The write cache is off, scrub runs, and memory caches hold 2%.

## A wrong guess: room

Free room does fall in a rebuild, but only to what a disk of that fill keeps anyway. So I printed the state of the store whenever its flash became 80% full, here:

    hard-disks --workload archive --nodes 8 --disks 1 --disk-gib 4 --full 74 --age-turnovers 1.5 --flash-log 10 \
        --rebuild-after-seconds 10 --kill-in 2 --no-retries --phase 190x20 --phase 190x60 --phase 190x80

In the first minute the platter had room every time. A checkpoint was running, and three to five emptied extents of flash waited for it. Its run and its two superblocks are written one after another, each in the background.
The superblocks lie at the ends of the disk, so they were never the nearest run.

| The first minute, with the node given up after 10 s | p99 of puts | Refused | Spills a disk | The index's ms a second |
|---|--:|--:|--:|--:|
| Checkpoints in the background | 90 | 72 | 19.7 | 24 |
| As urgent as large bodies | 75 | 14 | 3.3 | 39 |
| As urgent as commits | 5 | 9 | 0.7 | 42 |
| And one for five extents, not three | 5 | 0 | 0.1 | 27 |
| And due at once, and all of their writes so | 5 | 0 | 0 | 22 |

The first four rows were aged for one turnover. They are as urgent as commits only once half of the flash is taken, or garbage collection hurries.

**Later in the rebuild, room does run short,** and this is not cured. The survivors end 84% full, where a disk of 4 GiB keeps less free than one video takes. A long body that found no piece then went to the log, and filled the flash.
These runs have the elevator in which copies yield. They were aged for one turnover, had the node killed at once, and ran for 170 s.

| | Refused | Timed out | Worst 30 s | The rebuild |
|---|--:|--:|---|---|
| As above | 434 | 255 | 362/4,259 | Not over |
| **A long body gives way for as long as room is being made** (kept) | 197 | 0 | 41/645 | 154 s |
| And a third of the spare room is kept free, not a sixth | 919 | 101 | 211/3,703 | Not over |

One run each is thin evidence, as a video's timing decides much. The timeouts were not traced. A disk that is short of room also takes up to two checkpoints a second, which may feed the shortage.
On three steady disks of that size, 86% full, the kept change made no difference, and the other cost 20 ms a second.

## Behind a CDN

    hard-disks --size 32KiB..1MiB --popularity uniform --disks 1 --disk-gib 8 --full 85 --age-turnovers 2 --flash-log 10 --no-retries --phase 70x60 --phase 85x120

**The roofline is set by gets alone.** With no puts and no scrub, the 60 gets a second of this row have a p99 of 39 ms, and the 70 of a rate of 100 have 50 ms. A get takes the disk 11.2 ms, even with the choice among three heads.
So **100 cannot keep the limits** with a cache of 2%. At 85, writing each byte once takes 60 ms a second, and whatever the disk is doing when a get comes adds to its wait.

| At 85 | p99 of gets | Moved for each byte put | Collection: ms, accesses | Gets: ms, accesses | All |
|---|--:|--:|--:|--:|--:|
| Before: small extents of 64 KiB, pieces from 341 KiB | 54 | 0.61 | 318, 19.8 | 623, 56.7 | 993 |
| Small extents of 8 KiB | 54 | 0.49 | 299, 19.1 | 618, 55.9 | 982 |
| And pieces from 220 KiB | 51 | 0.24 | 289, 22.5 | 625, 55.6 | 979 |
| Or from 150 KiB | 49 | 0.03 | 270, 24.5 | 623, 55.2 | 966 |
| **Kept:** 16 KiB and 205 KiB, with the next two changes | 51 | 0.20 | 291, 23.3 | 613, 54.3 | 966 |
| And the cache notices even popularity | 50 | 0.20 | 291, 23.4 | 599, 52.7 | 955 |

The last two rows ran for 240 s, and differences of 1 ms are chance. **So 85 is at the limit, and its worst 30 s have 54 ms.** At 70 collection takes 227 ms, down from 329. `archive` at 240 went from 899 ms in all to 865, and from 37/4 to 36/4.

- **Fewer checkpoints** took the index from 36 ms to 21.
- **A get that was quoted a wait and came back counted as two uses,** so one read let an object push out several smaller ones. Mending that raised the hits from about 6% to 9%.
- **Even popularity.** A cache that went by size alone had 13%. To count two more uses for every entry came as near, but cost `archive` 80 ms a second while its caches warmed. So a cache does that only while its busy entries have under an eighth of all uses, which gives 12%.
- **Not 8 KiB or less:** the chunks of a large body would then seldom share a small extent, and each would be a piece of its own after a restart.
- **Not 150 KiB:** 55% of these objects would be pieces, against 46% and before 32%, and each takes 70 bytes of memory. It was not tried on `archive`.

**In vain,** each within 2 ms or worse: the hole nearest to the last piece among the eight that fit best (holes grow from 1.7% to 2.5%); shorter runs of moves (room falls); a band at 15% or 50%; two or three requests at the drive;
other weights for a seek in a quote (less time, longer tails). Scrub in reads of 1 MiB gained 1 ms, and costs it about a third of its rate. Sorting by age was not built, as age says nothing here of when an object dies.

## Small puts had a cliff

Only puts over 128 KiB were shed. Once gets kept a full disk busy, collection got 9% of its time, and the small puts that went on waited for room until they timed out.

    hard-disks --size 4KiB..256KiB --popularity uniform --disks 1 --disk-gib 2 --full 85 --age-turnovers 2 --flash-log 10 --no-retries --phase 80x10 --phase 250x30 --phase 80x10 --phase 80x10

| Three times what the disks can take, for 30 s | Timed out | Afterwards |
|---|--:|---|
| Before | 83 | Puts take over 10 s for 30 s more |
| Small puts ask their disks after one has taken a second | 124 | |
| They ask while a second's worth of commits wait, and a disk queues at most 200 first reads | 188, none of them gets | |
| And a disk whose writers wait for room refuses, and a node that has had no answer asks too | 24 | |
| And collection that writers wait for goes ahead of gets | **0** | Within the limits after 10 s |

The load of `small_puts_that_full_disks_cannot_take_from_their_flash_are_told_to_slow_down` had 2,605 failures before, and now has 0 and 87 on two seeds. To refuse on low room alone would refuse every load that runs at full speed on a full disk.
I tried to have such timeouts say `SlowDown`. But a commit that has been sent may have taken effect, and so must not.

**What is left.** Disks of 1 GiB that move 12 bytes for each one put still time out 0 to 53 puts in such a surge, where one run had 233. And when `archive` jumps from 200 to 600, 4 to 9 puts time out, down from 25.
Those are probably large ones that were let in before shedding began, and share the platter with the commits of the spilled log. Refusing small puts from a wait of 100 ms cured that, but tripled the refusals. None of this was tried without flash.

Commit b12b0a2d has the trial of more room for long uploads, which was worse.
