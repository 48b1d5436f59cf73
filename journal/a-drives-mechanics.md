# A drive's mechanics, and where a full disk's second goes

The `hdd` profile charged 7 ms for any seek, 8 ms for any flush, and moved 200 MB/s. By it Cairn kept the latency limits at 70 operations a second
on a disk that was 85% full, and through a minute of 142. On [platter](../tools/platter/README.md), which models a real drive, a review found the
limits kept only at 50, and at 20 with the drive's write cache on.

No check of ours could have seen that, as they all shared the flat prices. Those fit a disk whose data lies within a tenth of the stroke. They hide that
a full disk seeks further, that a flush pays for all that the drive has cached, and that every commit waits for the platter to come round. The benchmarks
also used 4 GiB disks, whose extents and reserves are not those of 16 TB, and none ran scrub.

This page is about the instruments, and the baseline that they give. The store was not tuned. Latencies are p99 of get/put, in ms.

## The model against platter

[The model](../docs/disk-assumptions.md#the-hdd-profile) is of the same drive as platter's, with the same constants. So agreement shows that the two
behave alike, and not that either is like a real drive: none was measured.

| Requests a second, unless it says otherwise | Model | Platter's README | `fio` on platter, 10 s |
|---|--:|--:|--:|
| Random 4 KiB reads at depth 1, 4, 16 | 82, 111, 174 | 80, 109, 176 | 80, 110, 171 |
| Random 4 KiB writes at depth 16, cache on and off | 401, 174 | 399, 178 | 389, 169 |
| Sequential MB/s, outer and inner | 257, 129 | 256, 130 | 257, 129 |
| Flushed appends | 120 | 120 | 120 |
| Random reads within a tenth of the disk | 148 | | 142 |
| Random reads of 1 MiB | 57 | | 54 |
| Random writes, flushed in eights, cache on and off | 109, 82 | | 107, 79 |
| Sequential writes of 1 MiB, one at a time, cache on and off | 245, 81 | | 252, 81 |

Under all of Cairn, with six disks and the cache off, one run each. The real processes shared their machine with other work, at a load of 50 and more on 32 cores.

| | Seek + rotation + transfer, ms a second | Moved for each byte put | p99 |
|---|--:|--:|--:|
| **50 a second, 2 GiB, 85% full:** through S3 on platter | 382 + 236 + 320 | 4.2 | 59/79 |
| through S3 on the `hdd-write-through` profile | 385 + 235 + 318 | 4.5 | 70/97 |
| in simulated time | 402 + 246 + 325 | 4.4 | 49/77 |
| **142 a second, 4 GiB, 10% full, not aged:** through S3 on platter | 226 + 451 + 178 | 0 | 46/82 |
| in simulated time | 229 + 503 + 198 | 0 | 28/68 |

The disk's time agrees within 5% when it is full, and within 9% in all when it is not. **Simulated latencies are the more hopeful**, by 10 to 18 ms for gets.
How much of that is the busy machine, and how much the front door, was not measured. Confirm a design on platter.

## The baseline

`archive`, caches of 2%, aged disks, scrub running, in simulated time. One run of each, at commit "Make the scale model of 16 TB a geometry alone".
The review's figures are from platter, on six disks of 2 to 4 GiB.

| Disks | Full | Write cache | Highest rate tried within the limits | First miss | The review: highest | Its first miss |
|---|--:|---|---|---|---|---|
| Six of 4 GiB | 12% | on | 170 (41/84) | 200 (85/121) | 200 (35/75) | 230 |
| | 12% | off | 170 (47/90) | 200 (135/98) | | |
| | 47% | on | 142 (49/92) | not tried | 115 (42/84) | 142 (56/104) |
| | 47% | off | 142 (49/89) | not tried | | |
| | 85% | on | none | 20 (50/70) | 20 (47/79) | 35 (54/91) |
| | 85% | off | **50** (46/71) | 70 (53/79) | **50** (48/74) | 70 (54/81) |
| Three scale models of 16 TB | 47% | off | 115 (41/84) | 142 (65/94) | | |
| | 85% | on | **35** (47/67) | 50 (51/71) | | |
| | 85% | off | **70** (42/81) | 100: room runs out, and requests fail | | |
| skewed lifetimes | 85% | off | 70 (37/75) | not tried | | |
| even popularity | 85% | off | 35 (48/74) | 50 (59/83) | | |
| | 90% | off | 50 (39/77), with free room falling | not tried | | |

    cargo run --release --bin hard-disks -- --workload archive --disks 2 --full 47 --age-turnovers 1.5 --write-cache on \
        --phase 50x30 --phase 100x90 --phase 115x90 --phase 142x90
    cargo run --release --bin hard-disks -- --workload archive --disks 1 --like-16tb --full 85 --age-turnovers 3 --phase 20x600 --phase 70x3400

70 holds for good on the scale model, with nothing to spare. Over 9.6 turnovers of the spare room it gave 39/81, and the free room settled 1 to 2 points below where it began.
Two more seeds gave 41/83 and 40/82. At 47% and 142 the verdict is a toss-up: before the fill was held steady, the same runs ended 49% full and gave 55/108 and 50/93.

## Where a disk's second goes

In ms, as seek + rotation + transfer, with the cache off.

| | 16 TB model, 85% full, at 70 | 16 TB model, 47% full, at 142 | 4 GiB, 12% full, at 142 |
|---|--:|--:|--:|
| Gets | 105 + 61 + 28 = 194 | 204 + 126 + 53 = 383 | 182 + 166 + 70 = 418 |
| Commits | 151 + 116 + 37 = 304 | 118 + 185 + 75 = 378 | 100 + 239 + 74 = 413 |
| Reclamation | 107 + 61 + 243 = **411** | 19 + 17 + 60 = 96 | 0 |
| Scrub | 28 + 16 + 29 = 73 | 38 + 27 + 43 = 108 | 36 + 42 + 43 = 121 |
| Index | 3 | 6 | 7 |
| All | 985 | 972 | 957 |
| Reads for gets, and writes for commits, a second | 15, 26 | 31, 36 | 40, 52 |
| Bytes moved for each byte put | 3.2 | 0.22 | 0 |
| TB a year, of a rated 550 | 2,170 | 1,420 | 1,400 |

A busy disk is not a saturated one: commits and scrub take what is left, and are batched or put off when there is less.
With skewed lifetimes reclamation moves 2.0 bytes for each byte put, and at 90% full 6.4.

What this says of the designs. The sums are arithmetic, and none of it has been tried.

1. **Stop copying large bodies first.** Reclamation is the largest item, and 59% of it is transfer, which no layout or scheduler shortens. It takes 8 ms for each MB that it reads or writes.
   At 142 a disk is given 15 MB a second, so each byte moved for a byte put costs 250 ms: 700 at 2.8, 150 at 0.6 and 75 at 0.3.
2. **That alone will reach about 115, and not 142.** The middle column has next to no reclamation, and misses. There the head spends 633 ms getting to gets and commits, and 128 on their bytes.
   A narrow band for the log and small objects can win back only the seeks, which are 322 ms. Commits wait 185 ms for the platter, which only fewer writes can shorten.
3. **Smaller extents alone look like the weaker way.** On 16 GiB disks at 70, extents of 16, 4 and 2 MiB moved 2.7, 2.0 and 1.3 bytes and took 375, 282 and 248 ms, as their seeks hardly fell.
   They gave 45/88, 50/85 and 50/97. These disks keep 7% free where 16 TB keeps 2%, so the figures are too gloomy, but none beat 128 MiB on latency.
4. **Scrub does not bind.** Without it, 70 gave 39/79, and 100 still ran out of room. It reads 6 to 15 MB/s when it is set to 8.
5. **550 TB a year is 17 MB/s**, and at 142 gets and commits alone move 26 to 34. No layout keeps a drive within its rating at the peak rate all year.

## A scale model of 16 TB

Three disks of 128 GiB, the smallest that get 128 MiB extents and a reserve of under 3% by themselves, took 13 minutes and 5 GB for less than one turnover after ageing.
That is too slow to iterate on, so they serve as the check on a model of 16 GiB, on which ten turnovers take six minutes.

| At 70, 85% full | Seek + rotation + transfer | Moved for each byte put | p99 |
|---|--:|--:|--:|
| 128 GiB | 407 + 256 + 324 | 2.75 | 45/87 |
| The scale model, three seeds | 391 to 398, 252 to 255, 338 to 342 | 3.0 to 3.2 | 39 to 41, 81 to 83 |
| Six plain disks of 4 GiB | 414 + 253 + 324 | 2.9, with free room falling; 3.8 at 50 | 53/79 |

So the model overstates what is moved by up to 16%, and understates latency by about 5 ms. Its index is a thousandth of a real one, so it says nothing of long merges or surveys.

What went wrong on the way:

- **The first model scaled the reserve down too**, through a new setting. It then sat just at the threshold where large puts are rationed, and failed puts at 50 a second.
  A 16 TB disk is two thousand extents from that threshold. The model now keeps the usual reserve and gets extents to pay for it, and the setting is gone.
- **Disks that were asked to be 85% full were anywhere from 80 to 88%**, and what is moved depends steeply on that. A few huge objects decide much of the total, and while
  disks age at full speed large puts are the ones that fail. In simulated time new objects now take the sizes of deleted ones. Through S3 they do not, so that report gives the live share.
- **Disks of 2 GiB are too small for 85% through S3.** In two runs of four the cluster was not whole after ageing. In the one that was looked into, a disk had filled up,
  fallen behind, and had no room to catch up. The default is 4 GiB.
- **With mechanics, a nearly empty hard disk is taken for flash.** One of the audit's scenarios waits until the disks are known to seek, and they no longer were. The likely cause is that its
  reads lie so close together that the drive answers many from its buffer. There is now a setting, `storage.rotational`, which the profiles imply. Judging by timing is as fallible as it was,
  and `platter` and `hard-disks` still rely on it.
- **While 128 GiB disks aged at full speed, one put failed a hundred times in a row**, as others went on. The benchmark now holds the others back for it. The store was left as it is.
