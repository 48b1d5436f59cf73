# Rebuilds within the limits

No rebuild had been measured on [the new layout](bodies-in-small-extents.md) and [elevator](an-elevator-with-deadlines.md). **Every figure here is from simulated time**, which has flattered gets by up to 10 ms on this layout, and puts by a few.
Latencies are the p99 of gets and puts in ms, and a miss of 50/100 is bold. A memory cache of 8% stands in for a cache on flash, unless said.

## Twelve full disks at the peak

    hard-disks --workload archive --nodes 12 --disks 1 --full 85 --age-turnovers 2 --cache-percent 8 \
        --phase 100x30 --phase 142x15 --phase 142x10 --phase 142x15 --phase 142x15 --fail-in 3

Healthy, they give 26/80. **A node's death needed no work:** 29/84 over its first 30 s, though the worst second has 234/566.
A failed disk was different. Each row is forked from one aged cluster, on seed 1, with the switches of 983a8aff. All but the first have [gets that skip the joiner](a-get-without-the-joiner.md).

| Switches | First 10 s | Next 15 s | Next 15 s | MB copied | % free at the end |
|---|---|---|---|--:|--:|
| As it was (`noskip=1`) | **74/260** | **48/861** | 40/93 | 1,100 | 1.8 |
| None | **41/108** | **41/225** | 36/93 | 1,546 | 1.9 |
| Reads of 1 MiB together (`runkib=1024`) | 46/97 | **41/1,042** | **33/159** | 1,196 | 2.5 |
| Paced over 8 s (`pace=8`) | **37/106** | 34/91 | 32/86 | 1,246 | 2.3 |
| Both, and two reads at a time | 37/95 | 33/88 | 33/85 | 1,170 | 2.2 |
| Paced over 16 s, one read at a time | 33/94 | 33/85 | 30/84 | 894 | 2.6 |

### Copies starved garbage collection

It was for want of room, and not of turns at the disk. A copy frees nothing, so free extents fell from 3.0% to the low watermark within seconds. Clients' large writes then waited, their disks were marked behind, and each round to catch up restarted the small puts.

Now a joining hard disk takes copies in at a tenth of its *slack* a second. Slack is the free room above the mark at which garbage collection begins to hurry. So the rate settles at what collection can free without hurrying.
It is never under 1 MiB/s. Catching up is not paced, nor is refilling a partition that has lost two members.

A gate that opens and shuts was not tried: 200 copies wait at it, and would all pass at once.

### Where there is room, reads held clients up

A disk of 16 TB has some 100 GB of slack, so for hours nothing is paced, and copies take all idle time. Disks that are 20% full stand in for that: `--disk-gib 16 --full 20 --phase 142x25 --phase 142x3 --phase 142x17 --fail-in 2`, and the last phase.

| Only this is changed | p99 | MB copied |
|---|---|--:|
| Nothing: four reads of any length go to the drive together | 43/99 | 1,242 |
| Two | 39/95 | 1,068 |
| One | 35/92 | 1,117 |
| Up to four, within 1 MiB | 40/92 | 1,289 |
| Up to eight, within 1 MiB | 39/97 | 1,269 |
| **Up to four, within 512 KiB** (kept) | 37/93 | 1,263 |
| Commits 15 ms sooner while copies wait (101038df) | 42/99 | 1,136 |
| 25 ms sooner, and within 512 KiB | 36/88 | 1,039 |

These are single runs, and a few milliseconds may be chance. The last row is the one to try if real disks need more margin for puts.

### As shipped

The first command, with one phase of 40 s from the failure on. The two builds do not make the same run of a seed, as other work was merged between them.

| Seed | Before | After | MB copied, before and after | Puts that got "full", before and after |
|---|---|---|--:|--:|
| 2 | **59/329** | 34/88 | 1,235; 1,138 | 0; 0 |
| 3 | 43/90 | 34/89 | 1,026; 1,126 | 68; 14 |
| 4 | not run | 33/88 | 913 | 5 |

**At 85% such a rebuild cannot finish.** A disk of 4 GiB can store 92.5% of its size, and a rebuild stops at 95% of that. Eleven disks would need 92.7%, so about half of the data stays at two copies.
One object can be 3% of such a disk, and so single disks fill up and refuse puts. That happened on healthy clusters too, on seeds 2 and 3.

From 78% full the rebuild did finish, in 100 s and with no failed request. Its three phases of 40 s gave 34/90, 29/84 and 27/81, on seed 1.

### With shedding, and the real cache on flash

Both were merged afterwards. With shedding alone, seed 2 gave 34/89 at 142, and 8 requests were refused as overload. **At 200 a rebuild misses:** 48/277 on seed 1, with 25 refused, where the healthy cluster had 33/87.

These are of 5270789b, with `--cache-percent 0.5 --flash-percent 8` and 40 s at 142. Gets take about 30 ms more of each second than with the stand-in.

| | Seed 1 | Seed 2 | Seed 3 | Puts that got "full" |
|---|---|---|---|--:|
| 85% full, a node dies | 31/86 | | | 0 |
| 85% full, a rebuild | 36/95 | **36/376** | **36/305** | 0, 4, 33 |
| 78% full, a rebuild | 36/89 | 36/93 | 36/89 | 0 |

**So at 85% puts miss in two runs of three.** Those had 377 and 632 restarts for a new epoch, against 227. The cause was not traced.
A guess: a disk that is too full for a put is marked behind again and again. Or a long object, once it has waited its turns, comes at full speed, and one can be as large as all free extents. Pacing each window would mend the second.

## 13.6 TB among 1,800 disks

[The last estimate](rebuilding-on-hard-disks.md#1800-disks) had nearly empty disks. Filling and ageing 1,800 scale models would take some ten hours, by arithmetic. Simulated images share their bytes, so `--cloned` ages one and gives every drive a copy.
The failed disk's objects are then given their names where they lie, so each source has them scattered as ageing left them. [docs/bench.md](../docs/bench.md#hard-disks) has the command.

| Seed 1, at 983a8aff, half of the peak | From the first move to the last | Without the first and last tenth | First 5 s | Next 5 s |
|---|--:|--:|---|---|
| As it was | 1,418 MB/s | 2,723 | **266/168** | 41/83 |
| Gets skip the joiner | 1,456 | 2,807 | **57/168** | 38/86 |
| And the pace and 512 KiB, as switches | 1,464 | 2,679 | **66/168** | 34/89 |

**At that rate 13.6 TB take 2.6 hours, so the aim of two is missed.** At the rate of the middle they would take 1.4. The speed owes nothing to this work.
In the first 5 s a disk that takes part spends 287 ms of each second on copies' reads, at 40 seeks, 223 on commits, 182 on gets, 105 on bodies, 88 on collection and 34 on scrub.
Only 299 disks take part, so more partitions for each disk are the way to go faster.

What the model leaves out, either way:

- It rebuilds 14.6 GB in ten seconds, and the hours are that times 934. A partition holds 134 MB, and one object may be as large, so the last one ends late. The truth should lie between the two rates.
- The index is in memory. A real source must read through its own once.
- Disks that take no part are full but idle. The others get their load as requests to the store, with as much time for gets as caches of 2% leave. Each is made to collect one extent.
- The latencies are only of the failed disk's objects, 0.17% of all, read evenly and with no cache. Before the failure they were 40/83. Other clients of the busy disks were not timed.

## What is left

- The second in which a disk fails costs some puts 170 to 400 ms. It was not traced. They wait for the mark, and perhaps for the move to be ratified.
- Nothing here ran on real processes.
