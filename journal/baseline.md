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

## Earlier comparisons

[The final comparison](#the-final-comparison) replaces these two, which were taken in much the same way. Every run of both is in this page as it stood at `ec7c194`.

| By medians, and round by round | ops/s | Over the baseline | Over the best other |
|---|--:|--:|--:|
| `d877ca1`, `thumbnails` | 52,131 | 1.19 (1.19 / 1.16 / 1.37) | 8.2 (8.2 / 8.2 / 8.4) |
| `d877ca1`, `archive` | 9,386 | **0.89** (0.77 / 0.85 / 1.06) | 2.2 (1.8 / 2.3 / 2.7) |
| `ee6b3a9`, `thumbnails` | 66,849 | 1.42 (1.42 / 1.47 / 1.42) | 9.5 (9.5 / 10.2 / 9.9) |
| `ee6b3a9`, `archive` | 12,355 | 1.27 (1.19 / 1.40 / 1.04) | 2.6 (2.61 / 2.95 / 2.12) |

Both missed both ratios. We never explained the loss on `archive` at `d877ca1`. It cost the same processor time an operation and waited more, and the
host kept the processors waiting for 25, 7 and 2 s in the three rounds, which is the order of the results. [Later runs](large-objects-on-flash.md) point to the machine.

## The final comparison

`ec7c194`, which has all the work on speed, against the baseline `8fd3ddf` and the three others, in one sitting on a quiet machine with 32
AMD EPYC cores and one virtual disk. Versions and settings are those at the top of this page. Each of three rounds was

    cargo xtask compare --runs 1 --bench '--clients 128 --duration 6s --warmup 1s' --build BASELINE STORE...

so one `cairn bench` drove all five, in the order of the tables. The host kept the processors waiting for 4, 4 and 9 s in the rounds, each
of about 270 s. These are all the runs. No answer was wrong. One request failed: a get of Garage's lost its connection, in the second round of `archive`.

| `thumbnails`, rounds 1 / 2 / 3 | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn, `ec7c194`** | 77,105 / 73,310 / 74,830 | 5,645 / 5,465 / 5,591 | 3.0 / 3.2 / 3.2 | 5.8 / 6.5 / 6.4 |
| Cairn, `8fd3ddf` | 45,299 / 45,632 / 47,396 | 3,598 / 3,597 / 3,708 | 5.8 / 5.7 / 5.3 | 11.5 / 11.1 / 10.8 |
| SeaweedFS 4.48, fsync on | 7,094 / 5,852 / 7,673 | 485 / 402 / 526 | 41.7 / 56.1 / 37.9 | 64.3 / 80.4 / 60.4 |
| Ceph RGW 16.2 | 5,688 / 5,059 / 5,042 | 408 / 362 / 359 | 31.9 / 43.3 / 31.7 | 114.7 / 128.5 / 124.9 |
| Garage 2.5, fsync off | 3,548 / 3,780 / 3,599 | 371 / 396 / 375 | 75.3 / 71.2 / 77.3 | 147.5 / 141.3 / 148.5 |

| `archive`, rounds 1 / 2 / 3 | ops/s | per server core-second | get p99 to first byte, ms | put p99, ms |
|---|--:|--:|--:|--:|
| **Cairn, `ec7c194`** | 14,346 / 15,028 / 12,123 | 1,044 / 1,162 / 1,023 | 19.1 / 16.1 / 20.1 | 41.7 / 45.6 / 52.7 |
| Cairn, `8fd3ddf` | 10,328 / 12,175 / 9,183 | 1,054 / 1,161 / 961 | 34.0 / 28.5 / 41.5 | 79.4 / 63.7 / 89.1 |
| SeaweedFS 4.48, fsync on | 3,902 / 4,724 / 3,740 | 267 / 324 / 260 | 92.2 / 75.8 / 88.6 | 167.9 / 111.1 / 124.9 |
| Ceph RGW 16.2 | 4,409 / 4,897 / 4,090 | 323 / 359 / 301 | 45.3 / 37.1 / 57.1 | 150.5 / 138.2 / 156.7 |
| Garage 2.5, fsync off | 3,188 / 3,428 / 3,071 | 273 / 290 / 256 | 217.1 / 202.8 / 184.3 | 261.1 / 232.4 / 358.4 |

| `ec7c194`, by medians | Over the baseline | round by round | per core-second | Over the best other | round by round | per core-second |
|---|--:|--:|--:|--:|--:|--:|
| `thumbnails` | 1.64 | 1.70 / 1.61 / 1.58 | 1.55 | 10.5 | 10.9 / 12.5 / 9.8 | 11.5 |
| `archive` | 1.39 | 1.39 / 1.23 / 1.32 | **0.99** | 3.25 | 3.25 / 3.07 / **2.96** | 3.2 |

**15 times on `thumbnails` is missed. 3 times on `archive` is reached by medians and in two rounds of three, but in a closed loop**, where the target asks
for an open one. In other sittings an open loop stayed within the limits at [8,300 to 11,000 a second](large-objects-on-flash.md#the-worse-sitting), which is 1.9 to 2.5 times
Ceph's figure here, though Ceph was outside the limits at that figure. What binds, and what to try next, is in
[What a small request costs](cpu-per-request.md#what-binds-now) and [Large objects on flash](large-objects-on-flash.md#what-binds-now).

An `archive` operation costs as much processor time as it did at the baseline. The gain is from waiting less: 12 to 14 cores were busy, against about 10. Both builds were
within the latency limits in every run; of the others, only SeaweedFS was, in two rounds of `thumbnails`.

**Against the device.** `archive` may instead reach 70% of what `fio` writes, if the device binds first. `fio` ran for up to 4 s before and after each round
(six new files, direct, 1 MiB, four deep, flushed at the end), and once more, between the round and its second run, with a flush after every four writes. The device's traffic is from `/proc/diskstats`, over about the last 5.5 s of a run.

| `archive`, MB/s | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| `fio` wrote, before and after | 2,503 and 1,834 | 2,009 and 1,688 | 1,754 and 1,428 |
| `fio` with frequent flushes | 1,639 | 1,604 | 1,462 |
| Clients put, `ec7c194` | 496 | 505 | 461 |
| The device wrote, and read | 1,539 and 377 | 1,537 and 429 | 1,400 and 374 |
| **Its writes as a share of `fio`'s two figures** | **61 to 84%** | **77 to 91%** | **80 to 98%** |
| And of `fio` with frequent flushes | 94% | 96% | 96% |
| The device wrote, and read, for `8fd3ddf` | 1,106 and 555 | 1,250 and 573 | 985 and 404 |

The median of our writes is 86% of the median of `fio`'s six, with reads going on beside them. Two rounds are above 70% by either figure, and the first depends on which is believed.

**What to distrust.**

- Runs are short, disks nearly empty, and all rounds used one seed. `thumbnails` is served almost wholly from the cache.
- The third `archive` run is a fifth below the second. Every other store's fell too, by a tenth to a quarter, which points to the machine. The order of the stores never changed, so the new build's
  `archive` always came after Garage, and its `thumbnails` after `fio`.
- Ceph's median on `archive` is 7% below that of the comparison before. Against that one's, the ratio would be 3.03.
- Garage is flattered: the device wrote next to nothing while its `archive` was timed. Ceph's disks were sparse files, as Cairn's were.
- On `thumbnails` the device wrote 917 to 992 MB/s for the new build, which is 5.7 to 6.0 times what clients put. For the baseline it was 3.5 to 3.6 times.
  That fits [the zeros written ahead of the log](the-time-of-a-write.md#zeros-ahead-of-the-log), which go only into holes of sparse files.
- Later fixes, to a get whose source is busy (`d79ca3e`) and to reclamation (`3c58b0c`), are timed only in the next section.

## What the last work on speed gained

`936fd8a`, which is the code of the comparison before and a few fixes, against `633b11a`. They took turns on a quiet machine, with the cores divided as above, a fresh cluster for each run, a new seed
for each round, and the newer build's `cairn bench`: a closed loop, 6 s after 1 s. "Uniform" is `thumbnails` with `--popularity uniform` and `--cache-size 9MiB`, so over ten times the cache.

| Rounds 1 / 2 / 3 | Old, ops/s | New, ops/s | By medians | per core-second | Old put p99, ms | New put p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| `thumbnails`, 128 clients | 65,945 / 69,029 / 67,132 | 76,581 / 77,130 / 78,139 | 1.15 | 1.11 | 8.4 / 7.9 / 8.1 | 5.7 / 5.9 / 5.9 |
| `thumbnails`, 512 | 96,742 / 100,355 / 97,563 | 111,553 / 104,295 / 101,971 | 1.07 | 1.06 | 18.0 / 16.5 / 16.2 | 14.5 / 15.4 / 15.9 |
| Uniform, 128 | 49,776 / 46,067 / 49,010 | 49,461 / 51,405 / 48,821 | 1.01 | 1.01 | 8.0 / 9.5 / 8.6 | 8.2 / 7.5 / 8.1 |
| Uniform, 512 | 63,238 / 63,910 / 68,791 | 68,867 / 66,048 / 68,450 | 1.07 | 1.03 | 27.6 / 31.1 / 26.0 | 24.4 / 25.2 / 24.1 |
| `archive`, 128 | 14,753 / 11,956 / 12,336 | 14,341 / 14,215 / 11,559 | 1.15 | 1.06 | 50.2 / 55.8 / 70.1 | 45.6 / 48.6 / 85.5 |

**Only cached `thumbnails` gained beyond doubt**: there every new run beat every old one. Over ten times the cache, and on `archive`, the ranges overlap; on `archive` the new build
lost two rounds of three despite its median, and had the slowest run, though its gets were quicker (p99 16 to 20 ms, against 18 to 26). With 128 clients the device wrote about twice as much for `thumbnails` (960 to 976 MB/s against 490 to 515), and 1.7 times
as much over ten times the cache, where that bought nothing. Every run was within the limits.

A first attempt, with `ec7c194` and runs of 8 s, fell on a busy host, which kept the processors waiting for 51 to 290 s in each minute (under 0.5 s above). It shows little but that:

| Rounds 1 / 2 / 3 | Old, ops/s | New, ops/s | By medians |
|---|--:|--:|--:|
| `thumbnails`, 128 clients | 48,693 / 26,600 / 56,622 | 56,422 / 66,764 / 41,949 | 1.16 |
| `thumbnails`, 512 | 82,796 / 45,155 / 80,569 | 81,999 / 88,848 / 69,123 | 1.02 |
| Uniform, 128 | 32,534 / 24,839 / 31,252 | 37,124 / 37,668 / 29,503 | 1.19 |
| Uniform, 512 | 44,228 / 33,854 / 42,047 | 33,683 / 47,876 / 48,294 | 1.14 |
| `archive`, 128 | 10,423 / 12,629 / 9,797 | 8,314 / 11,791 / 12,896 | 1.13 |

There the new build's second `archive` run missed the limit for puts, at 118 ms, and its others had 79 and 92 against the old build's 59 to 90. In neither sitting did a request fail, or was an answer wrong.
