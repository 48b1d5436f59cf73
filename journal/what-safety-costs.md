# What safety costs

Since `8f6f3dc` a put reserves its version and waits for the third replica's flush, and a get asks the third replica unless its node knows
the version to be committed. The aim was to lose under a tenth on `thumbnails`, and nothing of the latency limits.

**The first aim is missed: `thumbnails` lost 9 to 18%, and [37% once more rules had come](#with-the-flushed-note-and-the-third-member).**
The limit on puts was lost too, and shorter turns for commits won it back, with less to spare than before.

All timings are from machines with 32 AMD EPYC cores and one virtual disk, which ran nothing else but shared their host. Each sitting had a fresh one. The builds
took turns, the newer `cairn bench` drove both, and every run had a fresh cluster of three nodes and six disks. These are all the runs. In the first five sittings no request failed, and no answer was wrong.
Latencies are p99 of get/put, in ms.

## On flash

The settings are those of `cargo xtask compare --bench '--clients 128 --warmup 2s --duration 8s'`. Even popularity is over 200,000 objects.

| First sitting | ops/s | Per core-second | Get p99 | Put p99 |
|---|--:|--:|--:|--:|
| `thumbnails`, `8f6f3dc` | 69,418 / 74,087 / 70,622 | 5,181 / 5,467 / 5,266 | 3.4 / 3.1 / 3.3 | 7.2 / 6.3 / 6.6 |
| `bcd9af1`: **-10%**, and -6% a core | 63,260 / 65,341 / 61,880 | 4,955 / 5,085 / 4,854 | 4.2 / 3.8 / 4.4 | 11.7 / 11.1 / 12.0 |
| Even popularity, `8f6f3dc` | 49,588 / 50,435 / 47,342 | 3,788 / 3,834 / 3,609 | 4.4 / 4.5 / 4.8 | 8.3 / 8.0 / 9.3 |
| `bcd9af1`: **-9%**, and -8% a core | 43,498 / 47,526 / 45,092 | 3,382 / 3,676 / 3,496 | 5.0 / 4.3 / 4.4 | 10.4 / 9.4 / 9.6 |
| `archive`, `8f6f3dc` | 15,107 / 15,093 / 12,558 | 1,114 / 1,123 / 986 | 16.0 / 16.6 / 19.5 | 55.8 / 47.1 / 58.6 |
| `bcd9af1`: **-5%**, and -2% a core | 14,334 / 14,240 / 14,351 | 1,093 / 1,069 / 1,150 | 17.3 / 17.3 / 17.9 | 49.4 / 49.9 / 52.5 |

| Second sitting | ops/s | Per core-second | Get p99 | Put p99 |
|---|--:|--:|--:|--:|
| `thumbnails`, `8f6f3dc` | 72,979 / 72,755 / 71,473 | 5,327 / 5,338 / 5,245 | 3.2 / 3.3 / 3.3 | 6.2 / 6.2 / 6.4 |
| `9a33c8f`: **-18%**, and -14% a core | 62,387 / 59,062 / 59,849 | 4,841 / 4,550 / 4,602 | 4.2 / 4.4 / 4.3 | 11.7 / 12.5 / 12.2 |

Whether the machine or the commits between `bcd9af1` and `9a33c8f` made the difference is not known. A later commit was [timed again](#timed-again-at-1d3a018).

### Where it goes

A build of `bcd9af1` that could leave out one rule at a time, and counted votes, ran in the first sitting. It is unsafe, and was not kept.

| | ops/s | Per core-second | Put p99 | Third votes a get |
|---|--:|--:|--:|--:|
| `thumbnails`, with nothing left out | 63,097 / 67,407 / 63,272 | 4,879 / 5,251 / 4,960 | 12.2 / 11.1 / 11.7 | 0.20 |
| No table of committed versions | 59,708 / 61,737 / 57,842 | 4,757 / 4,918 / 4,656 | 10.4 / 9.6 / 11.5 | 1.00 |
| Gets never wait for the third | 58,139 / 66,902 / 61,558 | 4,528 / 5,232 / 4,860 | 13.4 / 11.6 / 12.2 | 0 |
| Nor do puts | 68,615 / 69,116 / 63,532 | 5,219 / 5,250 / 4,911 | 6.7 / 6.6 / 8.6 | 0 |
| Even popularity, with nothing left out | 45,434 / 46,760 / 44,245 | 3,526 / 3,636 / 3,425 | 9.4 / 9.9 / 10.3 | 0.58 |
| No table | 42,967 / 47,998 / 43,604 | 3,373 / 3,707 / 3,390 | 9.9 / 8.5 / 10.1 | 1.00 |

- **The table stays.** Without it `thumbnails` loses 5 to 9% in each round. With even popularity its gain is within the noise.
- **A cheaper proof for gets would gain nothing here.** We expected the third vote to be the main cost. With the table, leaving it out altogether was no faster.
- **The put's wait is what nearly doubles its p99.** Leaving out both waits gained 0 to 9%. That wait is the rule itself, so it stays.
- **The store's one lock** stands out in a profile (`perf`, on a busy machine): looking up a version went from 0.9% of the samples to 1.6%, and hashing into index maps from 0.3 to 1.2%.
  The reservations and the table have no function above 0.3%. Neither the reservations nor the listener's accounting of memory was timed apart.

So a third sitting put back what [the store had given up](threads-that-share-memory.md), twice in each round. Its host was unsteady, and kept the processors waiting for 45 s in the last round.

| `thumbnails` | ops/s | Per core-second |
|---|--:|--:|
| `8f6f3dc` | 60,557, 61,171 / 70,218, 75,103 / 76,114, 76,616 | 4,678, 4,753 / 5,149, 5,512 / 5,554, 5,592 |
| `8443e02`: **-18%** by medians | 53,083, 58,329 / 61,062, 66,106 / 67,388, 46,040 | 4,267, 4,545 / 4,723, 5,056 / 5,155, 4,101 |
| With the copies of busy keys' versions | 55,962, 57,185 / 59,014, 67,916 / 63,918, 59,007 | 4,399, 4,499 / 4,594, 5,222 / 4,988, 4,840 |
| And with requests left for the lock's holder | 60,274, 64,034 / 63,490, 70,482 / 64,113, 47,279 | 4,611, 4,793 / 4,783, 5,228 / 4,802, 4,176 |

The copies alone gained nothing that shows. Both together gained 7% by medians and 5% by means, which is far less than the spread of the runs, and would still miss the aim.
They are about 200 lines in which the tests once missed a planted lost wake-up, so they stay out. They are the first thing to try again on a steadier machine.

## On hard disks

    cargo xtask bench platter --rate 142 --full 10 --write-cache off --age-seconds 0 --build BINARY

| Third sitting; platter was never late | p99 |
|---|--:|
| `8f6f3dc` | 34.8/73.7, 32.6/73.7, 31.7/72.2 |
| `8443e02` | 36.9/**112.6**, 34.3/**109.6**, 36.6/**107.5** |

A busy hard disk commits in turns, and their length had been chosen when the faster two of three disks decided a put's time. Now the slowest does.
Three numbers decide it: the time between turns, how much later one may come for the sake of a large get, and how many bytes of large puts may go ahead in it.

To try many at once, a fourth sitting ran eight clusters side by side, at `f3cc063`. That cost every build about 10 ms on gets, and stalls left disks behind in the old build too.
In the third round the host was overloaded and platter itself was late, so it is listed but says nothing. Simulated time is `hard-disks --workload archive --disks 2 --full F --phase 70x10 --phase 142x90`, once each.

| Turn, delay, bytes | Platter, round 1 | 2 | 3 | Simulated, 10% full | 47% full, at 70 | 47% full, at 142 |
|---|--:|--:|--:|--:|--:|--:|
| `8f6f3dc` | 45/85 | 44/84 | 72/102 | | | |
| 55 ms, 15 ms, 2.5 MiB, as before | 42/112 | 43/116 | 87/145 | 31/101 | 33/101 | 50/128 |
| 40, 15, 2.5 | 70/155 | 50/105 | 79/124 | 40/94 | 35/80 | 62/111 |
| 40, 0, 2.5 | 50/98 | 46/98 | 95/119 | 33/86 | 35/71 | 106/111 |
| 30, 10, 2.5 | 49/96 | 50/96 | 154/124 | 40/89 | 35/76 | 153/114 |
| 20, 10, 2.5 | 52/89 | 55/90 | 96/112 | 42/83 | 40/73 | 269/119 |
| **40, 10, 1.25** | **46/99** | **44/92** | 92/121 | **31/85** | **33/74** | 68/103 |
| 30, 0, 1.25 | 66/97 | 59/91 | 102/114 | 36/81 | 35/68 | 305/151 |

Shorter turns alone move the miss from puts to gets, as each commit costs a seek. Shorter and smaller turns did not, so those are now the settings.
They have since [kept the limits on platter alone](#timed-again-at-1d3a018), but have not been run on disks that are 85% full. **At 47% full no setting keeps the limits at 142**, where [the old rules just did](a-drives-mechanics.md#the-baseline).

## Healthy disks that are recorded as behind

`cairn_behind_waits` counts the requests that waited for such a record. For `8f6f3dc` it was 0 in every run that had a machine to itself, until the fifth sitting.

| Load | Requests that waited |
|---|---|
| `thumbnails`, 45 runs of 10 s | none |
| `archive` on flash, 140,000 requests a run | 0, 6, 0 |
| Platter, 68,000 requests a run, with the long turns | 2, 45, 22; and 15, 624 and 357 requests started over in a new epoch |
| Eight clusters side by side: long turns, short turns, `8f6f3dc` | 326, 18, 25; 51, 13, 10; 152, 59, 0 |

So a healthy hard disk at its peak rate is now marked behind in every minute that we ran. Until it has caught up it cannot be a sole survivor. What holds it up was not looked into.

## Timed again, at `1d3a018`

A fifth sitting timed `1d3a018`, which has the shorter turns, with the same settings and one cluster at a time. Its host kept the processors waiting
for 5 to 23 s in each round of the old build, and for 1 to 8 s in each of the new, which may flatter the new one. The old build also ran its three loads in the opposite order.

| Fifth sitting | ops/s | Per core-second | Get p99 | Put p99 |
|---|--:|--:|--:|--:|
| `thumbnails`, `8f6f3dc` | 64,096 / 61,691 / 70,416 | 5,064 / 5,023 / 5,297 | 3.9 / 4.1 / 3.5 | 7.9 / 8.4 / 6.8 |
| `1d3a018`: **-9%**, and -6% a core | 58,456 / 55,426 / 60,466 | 4,755 / 4,605 / 4,850 | 4.4 / 4.9 / 4.5 | 11.8 / 12.3 / 12.9 |
| `archive`, `8f6f3dc` | 10,658 / 10,704 / 11,311 | 1,048 / 966 / 1,071 | 20.5 / 23.2 / 20.9 | **108.0** / 99.3 / **103.4** |
| `1d3a018`: +11%, and +1% a core | 11,878 / 10,758 / 12,758 | 952 / 1,057 / 1,139 | 18.4 / 20.9 / 20.5 | 62.2 / **121.9** / 92.2 |
| Platter, 10% full, `8f6f3dc` | 142 a disk | | 35.1 / 32.3 / 35.1 | 74.2 / 72.7 / 76.3 |
| `1d3a018` | 142 a disk | | 36.1 / 35.6 / 35.1 | 91.6 / 88.1 / 85.5 |

- **The aim for `thumbnails` still counts as missed.** It lost 9% by medians, but 11% by means, and 9, 10 and 14% round by round.
- **`archive` on flash missed the limit for puts** in one run of the new build and two of the old. Both were much slower than in the first sitting, so we do not take the 11% for a gain.
- **On platter alone the shorter turns kept both limits** in all three runs. Healthy disks were still marked behind: 5, 1 and 1 requests waited, and 109, 27 and 15 started over.
  That also happened in one run of the old build (5 and 69), and in one of the new build's `archive` on flash (1 and 47).

## With the flushed note and the third member

Since then a node [flushes a note](noting-each-flush.md) in its folder before each acknowledgement, and reads [hear the third member](hearing-the-third-member.md).
Four more sittings timed one pair each, in turns.

### Flash loses 37% on small objects

The disks had 8 GiB each, and the servers 16 cores. The load was `cairn bench --clients 128 --warmup 2s --duration 8s`, with `--objects 6000` for `archive`.
Failures were recorded in only one of these three sittings, which had none. We have no latencies from them.

| | ops/s | Per core-second |
|---|--:|--:|
| `thumbnails`, `8f6f3dc` | 77,119 / 76,998 / 75,033 | 5,645 / 5,726 / 5,555 |
| `3f46939`, with both rules: **-37%** by medians, and -27% a core | 49,336 / 48,780 / 45,936 | 4,108 / 4,152 / 3,857 |
| `archive`, `8f6f3dc` | 9,823 / 9,152 / 9,755 | 1,261 / 1,142 / 1,222 |
| `3f46939`: -13% a core | 13,980 / 8,688 / 13,973 | 1,093 / 920 / 1,067 |

Four of the six runs of `archive` had seconds with only about 4,000 operations. The disk seems to have been the limit, so we claim no gain.

The other two sittings looked for the cause of the 37%.

| `thumbnails` | ops/s | Per core-second |
|---|--:|--:|
| `0556d20` with `memory_snapshots = false`, so that reads do not hear the third member | 45,104 / 46,789 / 45,321 | 3,726 / 3,848 / 3,753 |
| With `true`, the default | 49,066 / 41,506 / 40,274 | 4,100 / 3,502 / 3,452 |
| In the other sitting, `cc42845` | 61,936 / 52,052 / 51,971 | |
| `26c91dd`, which adds fair shares of memory and the catalog of buckets, but not yet the note | 49,485 / 50,487 / 53,562 | |

The medians fall by 8% and 3%, but in both pairs the ranges overlap. The note alone [had cost 9%](noting-each-flush.md#what-it-costs). **No single cause was found**, and a profile was flat.

### Hard disks keep the limits, with the folders in memory

    cargo xtask bench platter --full 10 --rate 142 --build BINARY

Unlike the runs above, these began with the default 30 s of ageing. No request failed, no answer was wrong, and platter reported no late answers.

| | Get p99 | Put p99 | TB a year, of a rated 550 |
|---|--:|--:|--:|
| `8f6f3dc` | 40.7 / 41.5 / 37.9 | 84.0 / 80.9 / 77.8 | 1,403 / 1,303 / 1,285 |
| `61b5ac4`, with both rules | 41.5 / 38.1 / 39.7 | 95.2 / 91.1 / 95.2 | 1,279 / 1,241 / 1,215 |

All six runs kept both latency limits, but puts now have only 5 to 9 ms to spare. Both builds exceed the drive's yearly rating, [as any must at this rate](a-drives-mechanics.md#where-a-disks-second-goes).

**These runs do not show what the note's flush costs.** The scenario keeps the nodes' folders in `/dev/shm`, where a flush waits for no device. A folder on a real device adds
up to two of its flushes to each put. That was not measured; on a hard disk we expect it to take more than there is to spare.
