# The main number on real processes

The README gave about 50 operations a second for a hard disk that is 85% full, from simulated time. **On real processes it is 35**, both at d2576b7 and at 2ceb5e75.
The fixes between those two change nothing that shows on hard disks. **On flash they cost about 8% on `thumbnails`.**
Later commits, among them [typed notes](types-for-hidden-state.md), were not measured.

## Method

The two commits took turns, three times each, on an otherwise idle virtual machine of 32 cores and 128 GiB. Each turn ran four clusters side by side, each with its own eight cores and ports:

    taskset -c 0-7 cargo xtask bench platter --port 25350 --dir o/35 --nodes 3 --disks 1 --disk-gib 8 --full 85 --rate 35 --seconds 90

That is `archive` in an open loop, with caches of 2%, scrub running and the write cache off. Ageing wrote over the spare room 2.1 to 3.4 times.
Every byte was checked, and no answer was wrong. Platter's `late` counter rose by less than 0.05 a second in every run.

## Hard disks

Each cell has runs 1, 2 and 3. Latencies are p99 of get/put in ms, against limits of 50 and 100. A failed request counts as slow, so "none" means that over 1% failed.

| Rate | Commit | p99 | Failed | p99 of puts over 1 MiB, s | Bytes moved for each put | % free at the end |
|--:|---|---|---|---|---|---|
| **35** | d2576b7 | 48.4/79.4, 45.3/72.7, 47.1/76.8 | 0 | 0.2, 0.2, 0.2 | 5.4, 7.1, 5.7 | 3.7, 3.9, 4.4 |
| **35** | 2ceb5e75 | 47.1/80.4, 48.6/79.4, 49.2/81.4 | 0 | 0.2, 1.0, 0.4 | 6.2, 6.0, 4.9 | 3.8, 3.3, 3.4 |
| 45 | d2576b7 | 50.4/83.5, 50.7/90.1, 50.2/84.5 | 0 | 0.3, 0.3, 4.7 | 3.5, 3.5, 3.5 | 2.3, 2.1, 1.3 |
| 45 | 2ceb5e75 | 52.7/82.9, 47.6/79.9, 48.1/80.4 | 0 | 7.6, 4.4, 2.6 | 3.4, 3.6, 3.7 | 1.1, 1.8, 1.8 |
| 55 | d2576b7 | 367/5,669, 58/2,130, none | 82, 1, 161 | 23, 14, 40 | 3.1, 2.6, 3.5 | 0.6, 0.6, 0.5 |
| 55 | 2ceb5e75 | 102/4,686, none, none | 75, 244, 195 | 31, 39, 27 | 3.1, 3.7, 3.3 | 0.5, 0.5, 0.6 |
| 65 | d2576b7 | none, none, none | 187, 469, 248 | 39, 33, 34 | 3.6, 4.3, 3.4 | 0.6, 0.6, 0.6 |
| 65 | 2ceb5e75 | none, 3,850/8,258, none | 461, 153, 892 | 55, 38, 31 | 3.2, 2.8, 4.5 | 0.6, 0.5, 0.5 |

- At 45 both commits sit on the limit for gets. That one held twice and the other never is within the spread of the runs. From 55 on, the disks run out of free extents.
- The disks are 95 to 97% busy at every rate, as reclamation takes whatever time is left. At 35, each second has about 385 ms of seeks, 260 of rotation and 315 of transfer.
- The newer commit's large puts were slower at 35 and 45 in four pairs of six. At 45 it also began with less free room in every pair. That was not looked into.

Two things make these figures gloomier than their label:

- **The disks were fuller than was asked for.** `--full 85` sets a count of objects, and `disk_live_bytes` then showed 86 to 91% of the disks' size. The cause was not traced.
- **Free room was not yet steady.** Ageing at full speed leaves little. At 35 it rose from 2% or less during the 90 s, which cover only a quarter of a turnover.

## Flash

Each turn ended with this, on the machine's one virtual disk. No request failed, and no answer was wrong.

    cargo xtask compare --runs 1 --dev "--disk-size 8GiB" --bench "--clients 128 --warmup 2s --duration 10s"

| Runs 1, 2, 3 | d2576b7 | 2ceb5e75 | Medians |
|---|---|---|--:|
| `thumbnails`, ops/s | 42,622, 44,893, 39,905 | 38,174, 43,452, 39,357 | -7.7% |
| The same for each core-second | 3,539, 3,675, 3,580 | 3,160, 3,544, 3,284 | -8.3% |
| `archive`, ops/s | 5,304, 4,000, 5,122 | 4,768, 7,638, 4,603 | -6.9% |
| The same for each core-second | 991, 1,006, 1,039 | 945, 1,008, 1,006 | 0% |

On `thumbnails` the newer commit was slower in every pair: by 1 to 10%, and by 4 to 11% for each core. The ranges overlap, so the size of the loss is uncertain. The host delayed the processors in d2576b7's third turn, which flatters that pair.
The rate of `archive` varies too much to show a change. It is far below [the 13,973 of another day](what-safety-costs.md#with-the-flushed-note-and-the-third-member) for both commits, probably because of the virtual disk.

The loss is about 25 µs for each operation, on 280. **Nothing was profiled.** The default CRC64NVME is unlikely to be the cause: it [was timed](ignoring-what-s3-ignores.md) at 2.4 µs a put, and 16% of operations are puts.
A cost for each request fits better than one for each byte, as `archive` shows none. The suspects are the larger `Stat`, which lookups copy, and [the date that a write may look up](a-bound-on-dates-marks-an-object.md).

## An untested hypothesis: why the prototype wrote twice as much

An earlier study's prototype keeps bodies over 1 MiB outside the log. It moved 0.3 bytes for each byte put in simulated time, and over one on platter. The two used different disks, and the high watermark treats them differently.
`Watermarks::for_hard_disk` reclaims until 1 GiB above the low mark is free, or three quarters of the spare room if that is less. The prototype's holes count as spare room, though reclamation cannot free them.

This is arithmetic, in extents, at 85% full and with a low mark of 8. Holes take 1 to 3% of the disk, by the study. Objects up to 1 MiB are 28% of the bytes.

| | Simulated: 144 of 128 MiB | Platter: 512 of 16 MiB |
|---|--:|--:|
| Spare | 35 | 77 |
| High watermark | 16 | 57 |
| Open extents; rounding; holes | 3; 1; 1 to 4 | 3; 3; 5 to 15 |
| Left for garbage | 11 to 14 | 0 to 9 |
| Live in the log | 30 | 122 |
| Live share of a victim | about 47% | 86% or more |
| Bytes moved for each byte put | about 0.25 | 1.8 or more, if the disk has the time |

So on platter, reclamation would copy nearly full extents whenever the disk is idle, to reach a mark that it does not need. The study's figures fit: it wrote 43 MB/s at 100 operations a second, and only 34 or 35 at 142.
The study's own guess, that a shortage of extents sent bodies to the log, predicts more writing at higher rates. It may still apply just after ageing, and more so if those disks were also fuller than their label.

To test this, simulate disks of 8 GiB with extents of 16 MiB, and then set `BURST_BYTES` to 0. If it is right, take holes and rounding out of the spare room.
