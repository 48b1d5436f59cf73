# Measuring full disks

[The last measurement](the-main-number-on-real-processes.md) asked for 85% and got 86 to 91%, with free room still moving. This entry has what was wrong with the method, and the figures from the mended one.

## What was wrong

- **The fill was a count of objects times their mean size.** `archive`'s sizes have a standard deviation of about 1 MiB. By arithmetic, the sum of 31,000 is then uncertain by 2% of a disk of 8 GiB, and wanders by 1.4% in two minutes. Only 15% is spare.
- **Every load had seed 1**, so three runs were one sample of the traffic. A second load could not follow on one that had deleted, so each rate needed a cluster of its own.

`cairn bench --resume` now hands the objects from load to load, and each load makes new choices. The fill goes in steps until `disk_live_bytes` says 85%.
`--steady-bytes` holds it there: a new object takes its size from a shuffled deck of 256, into which dead objects return theirs. The cost is that a run sees one sample of 31,000 sizes, with about three over 16 MiB.

Two other ways were not built. Giving a new object the size of the one that it displaces would flatter the reuse of holes. Trimming the count between loads leaves the wandering within each.

## Three ways to age, of which two failed

Latencies are the p99 of get/put in ms, at 142 with the write cache off. These are single runs, of different commits, and the first and last were on a busy machine.

| Ageing, with platter's timing off | Free afterwards | Then | What was wrong |
|---|--:|---|---|
| At full speed until free room is steady (9473a2ec) | 1.0% | 3,480 requests failed in 20 s | It was steady because it was used up |
| Ending at three times the rate (e46e2925) | 8.7%, then falling | 70/1,729 | The store took the disks for flash, and kept every body in the log |
| The same with `storage.rotational` | 4.6%, and it stayed | 46/99 | |

So the benchmark passes these settings, and no others:

| Setting | Why |
|---|---|
| `cache_size` | All nodes together have 2% of the live bytes, counted once: 49 MB each |
| `scrub_every=1s`, `scrub_rate=8MiB` | A small disk would be scrubbed for a quarter of an hour a week. 8 MiB/s is its default pace; a full disk of 16 TB asks for 25 |
| `storage.rotational=true` | For the time without timing. It stays on afterwards, as only a restart could change it, which empties the caches. `--restart` does that |

## The figures

**With the write cache off, b5cabb90 held 142 and 160 in all three runs. With it on, it held 120 in all three, and 142 in two.** 180 was not tried. A later commit did worse at 160: see "Measured again after versioning" below.

It took turns with d2576b7, three times each, on an otherwise idle virtual machine of 32 cores. Each run had new data. The newer build made the load for both. No request failed, and no answer was wrong.

    cargo xtask full-disks --runs 1 --cluster "--rate 120,142,160" --cluster "--rate 100,120,142 --write-cache on" \
        --cluster "--rate 60,70,80 --sizes 4KiB..1800KiB" --cluster "--rate 142,142,142 --restart" -- --settle-seconds 15 --seconds 60
    cargo xtask full-disks --runs 1 --cluster "--rate 45,60" --cluster "--rate 30,40 --sizes 4KiB..1800KiB" \
        -- --build OLD/cairn --load-with target/release/cairn --settle-seconds 15 --seconds 45

Each cell has runs 1, 2 and 3. Misses of 50/100 ms are bold. The write cache is off unless said.

| b5cabb90 | p99 of get/put, ms | p99 of puts over 1 MiB, ms | Bytes moved for each put |
|---|---|---|---|
| 120 | **80.9/164.9**, 32.0/87.6, 36.4/91.6 | 3,064, 399, 655 | 0.37, 0.38, 0.38 |
| 142 | 36.6/88.1, 35.1/87.6, 35.8/91.6 | 590, 561, 453 | 0.39, 0.39, 0.41 |
| 160 | 39.4/91.6, 37.4/89.6, 42.2/98.3 | 590, 524, 770 | 0.41, 0.42, 0.31 |
| 100, cache on | 31.4/88.6, 31.4/92.7, 35.1/92.7 | 346, 373, 381 | 0.53, 0.43, 0.52 |
| 120, cache on | 37.1/92.2, 32.8/86.5, 32.6/87.0 | 449, 428, 326 | 0.44, 0.36, 0.53 |
| 142, cache on | 36.1/93.2, 34.6/89.1, **43.8/114.7** | 494, 506, 623 | 0.50, 0.43, 0.54 |
| 142, 15 to 75 s after a restart | 44.8/96.3, 37.6/87.6, **49.7/101.4** | 799, 807, 3,129 | 0.49, 0.42, 0.36 |
| The same, 90 to 150 s | 32.1/85.5, 37.4/91.1, 35.3/87.6 | 463, 791, 487 | 0.47, 0.40, 0.47 |
| The same, 165 to 225 s | 35.6/88.6, 36.4/88.6, 38.4/92.7 | 463, 745, 561 | 0.40, 0.53, 0.49 |
| 60, sizes of 4 to 1,800 KiB | 36.6/88.6, 37.4/93.7, 36.9/91.6 | 260, 219, 243 | 1.44, 1.37, 1.29 |
| 70, those sizes | 41.0/92.2, 38.7/88.1, 39.2/91.6 | 218, 217, 250 | 1.38, 1.30, 1.36 |
| 80, those sizes | 43.3/96.3, 43.5/95.2, 42.5/94.2 | 383, 336, 281 | 1.45, 1.47, 1.35 |

| d2576b7 | p99 of get/put, ms | p99 of puts over 1 MiB, ms | Bytes moved for each put | Free room lost in 45 s, % of the disk |
|---|---|---|---|---|
| 45 | 45.8/77.8, 45.3/79.4, 45.1/83.5 | 260, 230, 268 | 4.0, 4.2, 4.2 | 0.5, 0.5, 0.3 |
| 60 | 47.6/88.1, 44.5/85.0, 47.9/90.1 | 181, 183, 193 | 2.6, 2.3, 2.3 | 1.0, 1.2, 1.2 |
| 30, sizes of 4 to 1,800 KiB | 48.1/73.7, **52.0/80.9**, 49.4/84.5 | 91, 121, 171 | 5.6, 5.9, 6.4 | 0.0, 0.1, 0.0 |
| 40, those sizes | **53.0/80.4, 53.2/80.9, 56.8/82.4** | 119, 120, 113 | 3.8, 3.6, 3.5 | 0.8, 0.9, 0.7 |

- **The old 35 was too low for 85%.** At a true 85%, d2576b7 keeps the limits at 45 and at 60, though at 60 it would use up its free room in about six minutes. So the gain is about threefold, and not from 35.
- **The fill held.** Live bytes were 83.8 to 85.9%, except in the second run with a restart, where they rose to 86.8. Ageing wrote over the spare room 3.2 to 3.8 times, which replaces only about half of the objects.
- **The new layout's free room was steady**: 4.9 to 7.1% with the holes, and within 0.3 of what ageing had left at the end of ten clusters in twelve. One ended 1.0 higher, and one 0.7 lower.
- **Two misses came in a turn in which the host kept the processors waiting**: 851 s in all, against 138 and 2 in the other two. Platter's `late` was 0.09 a second during the miss with the cache on, 0.00 during that after the restart, and never over 0.12. They count all the same.
- **The miss at 120 was not traced.** It was the first minute with timing, when the elevator must learn the drive anew, and that run's clients put a fifth more bytes than the others. The same cluster then held 142 and 160.
- **`storage.rotational` is not needed once disks have their timing**, by the runs with a restart. No disk was aged without it.
- At 142 a disk's second has about 310 ms of seeks, 240 of rotation and 250 of transfer. At 160 they add up to 840 to 875. At 142 a disk transfers 1,600 TB a year, where drives are rated for 550.
- Sizes of 4 to 1,800 KiB are log-uniform, with a mean of 300 KB. That mix was also simulated while the layout was tuned. A p99 of large puts rests on about 200 of them. What rate scrub reached was not recorded.

## Measured again after versioning

**With the write cache off, 2676e8de held 142 on all six clusters, 160 on two of three, and 180 on none. With it on, it held 120 on all three, 142 on four of six, and 160 on one of three.** So the README now gives 142, where it gave 160.

That commit has versioning and a bound on garbage collection's copies. It ran three times on a fresh virtual machine of 32 cores, and these are all of its runs. No request failed while measured, and no answer was wrong.
**The commits did not take turns:** there was no time to run b5cabb90 again. So these runs cannot tell a change in the code from one in the machine.

    cargo xtask full-disks --runs 1 --cluster "--rate 142,160" --cluster "--rate 142,160 --write-cache on" \
        --cluster "--rate 142,180" --cluster "--rate 120,142 --write-cache on" -- --settle-seconds 15 --seconds 60

| Cluster | 2676e8de | p99 of get/put, ms | p99 of puts over 1 MiB, ms | Bytes moved for each put | Platter's `late`, a second |
|---|---|---|---|---|---|
| 1 | 142 | 35.6/91.6, 38.1/92.7, 34.6/91.6 | 602, 473, 627 | 0.40, 0.46, 0.43 | 0, 0, 0 |
| 1 | 160 | 45.3/95.7, 39.4/92.2, **82.9/471.0** | 733, 518, 2,277 | 0.39, 0.46, 0.30 | 0.16, 0, 0.65 |
| 2 | 142, cache on | 36.9/91.6, 35.6/92.2, 39.2/96.3 | 481, 408, 553 | 0.40, 0.38, 0.60 | 0, 0, 0 |
| 2 | 160, cache on | **43.3/104.4**, 35.3/89.1, **61.7/124.9** | 481, 428, 688 | 0.40, 0.41, 0.51 | 0.20, 0, 0.63 |
| 3 | 142 | 36.1/90.6, 36.9/93.2, 37.6/91.6 | 434, 1,012, 504 | 0.49, 0.41, 0.39 | 0, 0, 0 |
| 3 | 180 | **56.1/106.0, 45.1/101.9, 52.2/109.6** | 1,090, 987, 938 | 0.50, 0.39, 0.42 | 0.18, 0, 0.57 |
| 4 | 120, cache on | 33.5/91.1, 33.0/91.6, 32.5/90.1 | 391, 395, 428 | 0.45, 0.36, 0.40 | 0, 0, 0 |
| 4 | 142, cache on | **41.2/107.0**, 34.8/91.1, **43.0/106.5** | 537, 725, 477 | 0.42, 0.38, 0.42 | 0.14, 0, 0.53 |

- **Seven of the eight misses came while the machine made platter late**, which it did on all four clusters at once. They count all the same. The other was at 180. The host kept the processors waiting for 409, 252 and 69 s, so the run with the most late answers had the least of that. Their cause was not traced.
- **142 with the cache off never ran in such a minute.** With no late answers, 142 and 160 held with the cache on or off. So these runs do not show that the cache does harm.
- **In the worst miss, at 160, free room fell from 6.8 to 4.1%**, and clients put a fifth more bytes than in the other two runs. Garbage collection fell behind. Whether the new bound on its copies had a part in that was not tested. Elsewhere free room was 5.2 to 6.9%.
- Large puts missed their limit of one second once at 142, once at 160 and once at 180.
- Live bytes were 83.5 to 86.3%, except on cluster 2 in the third run, which had 86.7 to 87.2. Ageing wrote over the spare room 3.5 to 3.8 times. At 142 with the cache off, a disk transfers 1,500 to 1,700 TB a year.
- A versioned bucket was not measured. Under `cairn bench --versioned` deletes free no room, so the fill cannot be held. Restarts, other sizes and flash were not measured again.

## Flash

Each turn began with this, on nearly empty disks. Full flash was not measured.

    cargo xtask compare --runs 1 --dev "--disk-size 8GiB" --bench "--clients 128 --warmup 1s --duration 6s"

| Runs 1, 2, 3 | d2576b7 | b5cabb90 | Medians |
|---|---|---|--:|
| `thumbnails`, ops/s | 43,330, 41,389, 39,802 | 38,233, 37,146, 28,213 | -10% |
| The same for each core-second | 3,505, 3,367, 3,257 | 3,071, 3,008, 2,519 | -11% |
| `archive`, ops/s | 12,081, 12,005, 12,508 | 12,543, 11,723, 9,947 | -3% |
| The same for each core-second | 913, 940, 1,027 | 946, 1,054, 825 | +1% |

**`thumbnails` is slower than d2576b7 in every pair.** About 8% [had been lost before](the-main-number-on-real-processes.md#flash) the new layout. Whether the rest is real, these runs cannot tell. The host delayed the third pair.
