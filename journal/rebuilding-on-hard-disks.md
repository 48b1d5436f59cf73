# Rebuilding on hard disks

**The problem.** Under `archive` at 71 operations a second a disk, a rebuild got 6 to 8 MB/s from each disk, and 10 were wanted. Among 150 disks
it ran at about 450 MB/s, and 13.6 TB in four hours needs 944.

Unless it says otherwise, a figure is from simulated time: 12 disks, 30% full and slightly aged, of which one is killed. A rate is the bytes
copied from the first move until the cluster is whole, so **110 MB/s is the target**. The three figures are seeds 1, 2 and 3.

    cargo run --release --bin hard-disks -- --no-scrub --nodes 12 --disks 1 --workload archive --objects 23000 --age-percent 20 \
        --rebuild-after-seconds 1 --kill-in 2 --phase 71x10 --phase 71x4 --phase 71x8 --phase 71x10

## Step by step

| | MB/s | Put p99 in mid-rebuild, ms |
|---|---|---|
| One source for each partition, drawn at random | 79, 63, 77 | 91, 89, 94 |
| Both survivors at once, each key from whichever gets to it first | 90, 94, 82 | 99, 91, 94 |
| That, with the floor of the pace raised from 14 to 64 MiB/s | 97, 103, 105 | 91, 86, 101 |
| Short and long objects in separate queues, and no pacing on a disk that seeks; also [commits every 65 ms](hard-disks.md) and not 50 | 122, 115, 113 | 97, 117, 99 |
| That, with commits up to 10 ms sooner while background reads wait | 113, 107, 109 | 89, 91, 87 |

The last two rows are one trade: during a move with a dead member a put needs both survivors, and a disk that is never idle never commits early.

**Sharing the sources** matters because a rebuild ends with its slowest source. Drawing one at random gave some disks far more than their share.
Now nobody plans: both pulls list the same keys, and a key that the other is copying is left until last. The price is a second pass over an index.

**Pacing a hard disk defeated itself.** The allowance halved when one request in twenty was slow, judged every 100 ms, in which a hard disk
serves about five. Judging a hundred requests at a time did not help (90, 88, 80). The elevator already gives copies only what clients leave, so such a
disk is now paced only when its node is strained.

## What did not help

I expected to win by avoiding seeks, and did not. These all gave 96 to 113 MB/s, against 97 to 105 for the third row:

- four times as many copies in flight, with or without four times the memory, so that more reads would merge;
- reading through gaps of 1.4 MB and not 768 KiB;
- having half of the sources go from the far end of their disks, to double the density of what each is asked for.

A trace showed why: about 5,000 reads for some 6,000 objects. A source is asked for one object in eleven, so they lie 3 MB apart on average, and a
seek is quicker than reading across that. Sweeping its whole disk would have cost a source 8 s where seeking cost 4. Among 1,800 disks it is one
object in some hundreds. So **a rebuild costs about a seek an object**, which is 27 MB/s of a disk's spare time, and only using more disks is faster.
Copies already ride in the flushes that clients pay for.

Giving the later windows of copies the priority of clients' large gets gained about 5% (109, 111, 115 against 103, 105, 113). It takes that from clients, so I left it.

## On real processes

`cargo xtask bench hdd-rebuild` on a busy machine, with disk files in memory, at about the fourth row: 9.3, 11.8 and 11.4 MB/s a disk, with p99s over
the whole run of 39/152, 30/92 and 31/94 ms for gets and puts. I did not find out what was wrong in the first. Before this work it gave 7.7, at 45/113.

## 150 disks

150 nodes of one 4 GiB disk, at a quarter of the peak, one run each. What is scaled down: a twelfth of the disks, so that each is both a source and a
target, and 2.5 GB for 13.6 TB.

| | Rebuilt | MB/s | Without the first and last tenth |
|---|---|--:|--:|
| 21% full, before | 831 MB | 371 | |
| 63% full, up to 96 short objects asked of a source at once | 2,657 MB | 507 | 738 |
| 63% full, up to 24 | 2,493 MB | 670 | 1,049 |

A partition here has 70 objects, so with 96 at once the first source to answer claimed them all. Other changes also lie between those two runs. In the last, clients had
p99s of 21 and 74 ms, and the disks were still far from busy. **From start to end 944 MB/s is missed.** The rebuild lasts under four seconds, so its start and its
last straggler weigh as they would not in one of hours, and the middle is above the target. That is an argument, and no measurement.

## More of a disk's time

With the disks saturated, over a third of their time went to commits that came every 38 ms, for fear of a long run that seldom came. A commit now
[waits until the next run would make it late](choosing-a-disk.md#full-disks-again). Long reads have their own queue, so that a huge object, or reclamation, does not stand behind 200
short reads for each window. Here the clock stops when the lost disk has no seat left.

| | MB/s | Put p99 over ten seconds of it, ms |
|---|---|---|
| Before | 110, 125, 113 | 79, 89, 81 |
| Long reads apart | 110, 129, 113 | 84, 81, 78 |
| That, and commits at most 66 ms apart | 141, 152, 142 | 100, 94, 107 |
| At most 60 | 134, 147, 129 | 90, 97, 91 |
| At most 55 (kept) | 130, 135, 119 | 88, 87, 99 |
| That again, after the day's other changes | 114, 136, 112 | 84, 91, 88 |

Four times as many copies in flight, longer gaps read through, and smaller commits gained nothing that showed above the seeds. Letting no read into a commit took gets to 40 ms. Reading huge objects further ahead
gave 127, 133 and 110, and was not kept.

On real processes and a quiet machine, two runs gave **11.1 and 9.3 MB/s a disk**, at 25/84 and 25/86. Four earlier ones on a busy host gave 9.6, 8.0, 6.7 and 10.5, and only the last was within the limits.
**So there is still no clear slack.** Without its first and last tenth a simulated rebuild runs at 12 to 13.5 MB/s a disk, but this one lasts ten seconds, and ends with a few disks working while the rest are done. Beyond that,
speed can only be bought with the latency of puts, or by asking fewer sources for more of each part of a disk.

## 1,800 disks

150 nodes of 12 disks, with default settings, 65,536 partitions and extents of 128 MiB. One disk fails under load, and its 109 partitions are rebuilt. The command is in
[docs/bench.md](../docs/bench.md#hard-disks). What is scaled down:

- **The failed disk holds 10 GB and not 13.6 TB**, and the others little beside their copies of that. So fixed delays count 1,360 times as much as they would.
- On a full source those objects would lie some 24 MB apart. Here each is followed by 1 MiB of garbage, which is enough for each to cost a seek.
- There are no caches, and the half of the gets that caches would have served are not sent. All 1,800 disks have that load, with uniform popularity: 46 operations a second each, which costs them what half of Lanternfold's peak does.
- **No disk is reclaiming**, and a pass over an index takes no time.

| | From the first move to the last | Without the first and last tenth | Clients' worst second, ms |
|---|--:|--:|---|
| Before the changes above, seed 1 | 1,313 MB/s | 2,400 | 19/53 |
| After them, seed 3 | 1,463 MB/s | 3,026 | 19/53 |

No request failed. **That is above 944 from start to end**, and so 13.6 TB would take 2.6 to 2.9 hours, or about 1.5 at the rate of the middle. Nothing had bound but the experiment: among
150 disks each was both source and target, and a target had 20 MB to fetch. A run at the full peak was begun and given up, as it took too long to simulate on a busy machine.

On disks that are 85% full the sources must also reclaim, which takes over 400 ms a second at this load, and 944 MB/s asks about 160 more of each. That just fits, by arithmetic. More partitions for each disk
would spread it further.
