# The baseline

The commit `8fd3ddf` is the first version that does the whole job, before any work on speed. Later figures are held against it.
The newest are in [the final comparison](#the-final-comparison).

**Measured at `7aa2128`**, on an otherwise idle virtual machine with 32 AMD EPYC cores and one virtual disk under ext4. Three
nodes of each store ran on 16 cores, and `cairn bench` on the other 16: a closed loop of 128 clients, 6 s after 1 s of warm-up,
SigV4 with unsigned payloads, every byte checked. The stores took turns for three rounds, each run on a fresh cluster:

    cargo xtask compare --runs 1 --bench '--clients 128 --duration 6s --warmup 1s' STORE...

Figures are medians, with the lowest and highest in brackets. No store gave a wrong answer, and the only failures were six
requests in one of Garage's `archive` runs.

| `thumbnails`, 20,000 objects | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn** | **39,982** (39,486 to 42,952) | **3,166** (3,137 to 3,413) | 6.4 | 13.5 |
| SeaweedFS 4.48 | 6,005 (5,693 to 6,006) | 412 (388 to 412) | 55.0 | 78.3 |
| Ceph RGW 16.2 | 5,697 (5,056 to 5,814) | 406 (359 to 415) | 31.6 | 116.7 |
| Garage 2.5, fsync off | 3,676 (3,415 to 3,873) | 390 (356 to 403) | 73.2 | 155.6 |

| `archive`, 6,000 objects | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn** | **10,995** (10,308 to 11,276) | **1,002** (953 to 1,070) | 35.8 | 70.1 |
| SeaweedFS 4.48 | 3,821 (1,364 to 4,356) | 258 (187 to 296) | 89.1 | 163.8 |
| Ceph RGW 16.2 | 3,840 (1,746 to 3,850) | 275 (225 to 281) | 51.5 | 167.9 |
| Garage 2.5, fsync off | 3,102 (1,534 to 3,159) | 259 (208 to 260) | 230.4 | 274.4 |

So Cairn starts at 6.7 times the best of them on `thumbnails` (7.7 times per core-second), and 2.9 times on `archive` (3.6).
On `thumbnails` it kept about 12.6 of its 16 cores busy, and the load took 2.

**Settings.** All keep three copies. Cairn: `cairn dev --disk-size 4GiB`, two disk files a node, all else by default, so with real
flushes, encrypted node traffic and a cache of 256 MiB a node. SeaweedFS: fsync turned on, its index in a three-member etcd. Ceph:
one BlueStore OSD on a sparse file and one gateway a node, with settings for flash; Pacific is an old release. Garage: its default
of no fsync, which flatters it (with fsync, a trial on a busy machine gave 482 ops/s on `archive`), and `TCP_NODELAY` forced on.

**What to distrust.**

- In the third round the host took processor time from the machine (474 s of waiting in all, against 1 to 3 s in the others). It
  seems to have fallen on the other stores' `archive` runs, whose lowest figures all come from there. Against SeaweedFS's best run,
  Cairn's median is 2.5 times.
- The runs are short, and the disks nearly empty, so no store was reclaiming space in earnest. Most of `thumbnails` fits in a cache.
- Latencies from a closed loop mostly show the length of the queue. All three rounds used one seed.
- The commit that was measured is not quite the one that is marked. At `7aa2128` the test of a 2 GB put failed, as that disk's extents
  were too small for it; the marked commit has the fix, and other changes, mostly to rare paths, that were not timed.

## An earlier comparison

[The final comparison](#the-final-comparison) replaces these figures.

The baseline `8fd3ddf` against `d877ca1`, which has the first work on speed, and the three others, in one sitting on a quiet machine of
the same kind. Settings are as above, but runs lasted 5 s. Each of three rounds ran the baseline alone, from its own checkout, and then

    cargo xtask compare --runs 1 --bench '--clients 128 --duration 5s --warmup 1s' STORE...

at `d877ca1`. These are all the runs. No answer was wrong, and one request failed: Garage's, in the third round of `archive`.

| `thumbnails`, rounds 1 / 2 / 3 | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn, `d877ca1`** | 52,131 / 53,196 / 50,152 | 4,185 / 4,248 / 4,000 | 4.6 / 4.6 / 4.7 | 9.8 / 9.7 / 9.7 |
| Cairn, `8fd3ddf` | 43,953 / 45,976 / 36,491 | 3,515 / 3,656 / 2,935 | 5.9 / 5.7 / 6.8 | 14.0 / 10.6 / 12.9 |
| SeaweedFS 4.48, fsync on | 6,370 / 6,468 / 5,947 | 440 / 445 / 410 | 44.5 / 48.9 / 55.8 | 73.7 / 70.1 / 75.8 |
| Ceph RGW 16.2 | 5,936 / 5,139 / 5,305 | 426 / 367 / 378 | 32.1 / 38.4 / 34.3 | 120.3 / 133.1 / 124.4 |
| Garage 2.5, fsync off | 3,408 / 3,479 / 3,602 | 359 / 372 / 378 | 76.3 / 80.4 / 74.8 | 154.6 / 161.8 / 149.5 |

| `archive`, rounds 1 / 2 / 3 | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn, `d877ca1`** | 8,002 / 9,386 / 11,162 | 916 / 1,003 / 1,101 | 34.6 / 34.3 / 29.6 | 92.2 / 86.5 / 68.6 |
| Cairn, `8fd3ddf` | 10,407 / 10,993 / 10,574 | 961 / 1,047 / 1,008 | 34.0 / 31.6 / 33.0 | 66.6 / 74.8 / 74.8 |
| SeaweedFS 4.48, fsync on | 3,819 / 4,080 / 4,193 | 264 / 279 / 288 | 102.9 / 85.0 / 70.1 | 187.4 / 113.2 / 118.8 |
| Ceph RGW 16.2 | 4,511 / 3,586 / 4,182 | 327 / 262 / 302 | 37.1 / 53.5 / 39.2 | 136.2 / 181.2 / 149.5 |
| Garage 2.5, fsync off | 2,887 / 2,494 / 2,598 | 251 / 211 / 213 | 262.1 / 258.0 / 236.5 | 321.5 / 272.4 / 323.6 |

| `d877ca1`, by medians | Over the baseline | round by round | per core-second | Over the best other | round by round | per core-second |
|---|--:|--:|--:|--:|--:|--:|
| `thumbnails` | 1.19 | 1.19 / 1.16 / 1.37 | 1.19 | 8.2 | 8.2 / 8.2 / 8.4 | 9.5 |
| `archive` | **0.89** | 0.77 / 0.85 / 1.06 | 1.00 | 2.2 | 1.8 / 2.3 / 2.7 | 3.3 |

**Both targets are missed**: 15 times on `thumbnails`, and 3 times on `archive`. [Speed on a local SSD](speed-on-an-ssd.md) says what binds.
Both builds of Cairn were within the latency limits in every run; of the others, only SeaweedFS was, in two rounds of `thumbnails`. The
targets ask for that in an open loop, which this was not.

**`archive` is slower than at the baseline in two rounds of three, and we do not know why.** It cost about the same processor time an
operation, and kept 8.7 to 10.1 cores busy against 10.5 to 10.8, so it waited more. The pacing added for [hard disks](hard-disks.md) may cost that
on flash. Or the machine did: the host kept its processors waiting for 25, 7 and 2 s in the three comparisons (of about 225 s each), which is
the order of the results, and only the new build's `archive` runs came straight after another store's. Until the two builds are timed
alone, with `--build` and longer runs, take it as a loss of a tenth. [Later runs](large-objects-on-flash.md) point to the machine.

**What else to distrust.** All rounds used one seed. The baseline's third `thumbnails` run is a fifth below its others, and an
[earlier pairing](speed-on-an-ssd.md) showed a gain of only a tenth. Each build was driven by its own `cairn bench`, with the same workloads; the
load never took more than 2.3 cores. `ecb8eb6`, a later fix to recovery and to failed writes, was not timed.

## The final comparison

`ee6b3a9`, which has all the work on speed, against the baseline `8fd3ddf` and the three others, in one sitting on a quiet machine with 32
AMD EPYC cores and one virtual disk. Versions and settings are those at the top of this page. Each of three rounds was

    cargo xtask compare --runs 1 --bench '--clients 128 --duration 6s --warmup 1s' --build BASELINE STORE...

so this time one `cairn bench` drove all five, in the order of the tables. The host kept the processors waiting for about 1 s in each round
of 270 s. These are all the runs. No answer was wrong. Four gets lost their connection, all Garage's on `archive`: three in the first round and one in the second.

| `thumbnails`, rounds 1 / 2 / 3 | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn, `ee6b3a9`** | 66,849 / 66,798 / 69,747 | 5,174 / 5,095 / 5,358 | 3.4 / 3.2 / 3.1 | 8.1 / 7.8 / 7.8 |
| Cairn, `8fd3ddf` | 46,931 / 45,509 / 48,980 | 3,708 / 3,592 / 3,867 | 5.3 / 5.9 / 5.3 | 11.3 / 12.5 / 10.1 |
| SeaweedFS 4.48, fsync on | 7,058 / 6,526 / 7,063 | 482 / 448 / 483 | 43.5 / 49.7 / 43.0 | 63.7 / 69.6 / 63.0 |
| Ceph RGW 16.2 | 5,614 / 5,796 / 5,967 | 402 / 416 / 428 | 31.6 / 27.1 / 33.3 | 120.8 / 110.1 / 110.1 |
| Garage 2.5, fsync off | 3,884 / 3,622 / 3,572 | 404 / 393 / 390 | 70.7 / 76.3 / 82.9 | 142.3 / 149.5 / 157.7 |

| `archive`, rounds 1 / 2 / 3 | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn, `ee6b3a9`** | 12,355 / 13,575 / 10,134 | 1,056 / 1,160 / 961 | 24.8 / 22.4 / 33.0 | 58.1 / 56.8 / 73.7 |
| Cairn, `8fd3ddf` | 10,372 / 9,690 / 9,737 | 1,059 / 960 / 963 | 32.6 / 37.9 / 34.8 | 78.8 / 81.9 / 85.0 |
| SeaweedFS 4.48, fsync on | 3,962 / 4,502 / 4,299 | 273 / 309 / 297 | 101.4 / 62.7 / 86.0 | 145.4 / 113.7 / 115.2 |
| Ceph RGW 16.2 | 4,732 / 4,597 / 4,777 | 336 / 339 / 349 | 38.7 / 44.3 / 36.4 | 134.1 / 144.4 / 135.2 |
| Garage 2.5, fsync off | 2,858 / 3,613 / 3,540 | 235 / 294 / 289 | 216.1 / 94.2 / 106.0 | 352.3 / 215.0 / 206.8 |

| `ee6b3a9`, by medians | Over the baseline | round by round | per core-second | Over the best other | round by round | per core-second |
|---|--:|--:|--:|--:|--:|--:|
| `thumbnails` | 1.42 | 1.42 / 1.47 / 1.42 | 1.40 | 9.5 | 9.5 / 10.2 / 9.9 | 10.7 |
| `archive` | 1.27 | 1.19 / 1.40 / 1.04 | 1.10 | 2.6 | 2.61 / 2.95 / 2.12 | 3.1 |

**Both ratios are missed**: 15 times on `thumbnails`, and 3 times on `archive`. What binds, and what to try next, is in
[What a small request costs](cpu-per-request.md#what-binds-now) and [Large objects on flash](large-objects-on-flash.md#what-binds). The earlier loss
on `archive` is gone, as the new build led in every round, though in the third by less than one build differs from itself. Both builds were
within the latency limits in every run; of the others, only SeaweedFS was, on `thumbnails`.

**Against the device.** `archive` may instead reach 70% of what `fio` writes, if the device binds first. `fio` ran for up to 5 s before and after each round
(six new sparse files, direct, 1 MiB, four deep, no flushes). The device's traffic is from `/proc/diskstats`, over about the last 5.5 s of a run.

| `archive`, MB/s | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| `fio` wrote, before and after | 2,410 and 1,598 | 1,765 and 1,715 | 1,640 and 1,675 |
| Clients put, `ee6b3a9` | 458 | 468 | 372 |
| The device wrote, and read | 1,384 and 516 | 1,473 and 387 | 1,130 and 457 |
| **Its writes as a share of `fio`'s two figures** | **57 to 87%** | **83 to 86%** | **67 to 69%** |
| The device wrote, and read, for `8fd3ddf` | 1,044 and 562 | 1,107 and 679 | 1,029 and 515 |

The median of our writes is 82% of the median of `fio`'s, with reads going on beside them. But one round is above 70%, one is just below,
and one depends on which figure is believed, so this form of the target is met only in part.

**What to distrust.**

- It is a closed loop, where the targets ask for an open one. Runs are short, disks nearly empty, and all rounds used one seed. `thumbnails`
  is served almost wholly from the cache; over ten times the cache, [no gain was shown](cpu-per-request.md#old-and-new).
- The third `archive` run is a quarter below the second, and we do not know why. The order of the stores never changed, so the new build's
  `archive` always came after Garage, and its `thumbnails` after `fio`.
- Garage is flattered: the device wrote next to nothing while its `archive` was timed. Ceph's disks were sparse files, as Cairn's were.
- `64c71da`, a later fix for a disk whose index is unreadable as it opens, was not timed.
