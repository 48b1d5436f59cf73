# Small extents on small disks

[Small extents](bodies-in-small-extents.md) and [the elevator](an-elevator-with-deadlines.md) were tuned on scale models of 16 TB, with extents of 128 MiB.
A disk of 8 GiB has extents of 8 MiB. There an earlier prototype had moved over one byte for each byte put, against 0.3 on the scale model. Three rules did not scale down.

Every figure is from **simulated time**, one run on seed 1 unless said, with default settings. Cells are the p99 of first byte/put in ms, and **bold** misses the limits of 50/100.

    hard-disks --workload archive --disks 1 --disk-gib 8 --full 85 --age-turnovers 3 --phase 100x60 --phase 142x150 --phase 180x100

## The three changes

1. **The high watermark.** A disk kept 1 GiB free, or three quarters of its spare room, in which holes were counted. Little was left for garbage, so victims were nearly full.
   [The hypothesis](the-main-number-on-real-processes.md#an-untested-hypothesis-why-the-prototype-wrote-twice-as-much) holds in simulation. Now a disk keeps a sixth to an eighth of what is spare beyond holes and the low mark.
2. **A piece may fill an extent.** It was a quarter of one: 2 MiB on 8 GiB, and 1 MiB on 4 GiB. Each piece costs a seek to write and another to read.
3. **Pieces are cut later**: once holes are 5% of the split extents, not 2%. Short extents leave more holes at their ends, and these disks sat at the old limit. A quarter of the spare room is a second limit, for fuller disks, and was not measured.

Each row adds one change to the row above.

| 8 GiB | 142 | Moved for each byte put | Bodies, ms a second | Puts over 1 MiB, p99 | 180 |
|---|---|--:|--:|--:|---|
| Before (a separate run, whose phases may differ) | | 1.02 | | | |
| The watermark | 41/93 | 0.37 | 132 | 1,261 | **56/116** |
| Whole extents | 38/92 | 0.36 | 108 | 926 | **59/100** |
| Cutting at 5% | 39/91 | 0.41 | 104 | 463 | **50/97** |

| 4 GiB | 142 | Moved | Bodies | Puts over 1 MiB | 180 |
|---|---|--:|--:|--:|---|
| The watermark | **48/349** | 0.49 | 197 | 2,950 | **550 failed** |
| Whole extents | 48/97 | 0.33 | 151 | 2,215 | **3,257 failed** |
| Cutting at 5% | 41/93 | 0.51 | 92 | 540 | **64/108** |

Free room at 142 is then steady at about 3% on both. At 180 it sinks. The scale model gave 41/92 at 142 and **50/97** at 180 with the first change, and 44/94 and **56/112** with all three. One run each cannot tell that from noise.

With `--size 4KiB..1800KiB`, 8 GiB holds 80 (43/96, 1.5 moved) and misses 100. The scale model holds 100 (46/97), where the old layout held 40. Nothing was tuned for this mix.

## What it costs

- A disk of 8 GiB has 250 MB free for a burst, not 1 GiB.
- Holes take 3% of a small disk, not 1.5%, and garbage collection takes about 18 ms more of each second for that.

## What gained nothing

- **A third of the spare room free**, with the second change: on 8 GiB 38/93 at 142, with 0.53 moved, and **49/322** at 180. On 4 GiB it did help (44/94, and no failure at 180), but no more than the third change.
- **Keeping a waiting body out of the log.** Real disks seemed never to recover from the low watermark, and the guess was that bodies then go to the log and make collection dearer.
  Those disks had in fact been aged with the model's timing off, so the store had taken them for flash and put every body in the log.
  - A body now looks for a piece again when the log has room. On 2 GiB two seeds were the same with and without. It stays, as it is two lines.
  - c2277337 also splits extents below the low watermark. After 100 s at 200, the next 100 s at 142 failed 749 requests with it and 594 without, and none either way on seed 2. No body went to the log in any of them, and all held 142 in the 100 s after that. It was taken out.

## What is still wrong

- **A hard disk of 1 GiB misses even 100**, with the first two changes (67/971, 79 failed). Its extents are 1 MiB, and one object may be an eighth of it. 2 GiB holds 130 on two seeds. Smaller disks were not simulated.
- **A hard disk that passes for flash** writes its bodies to the log meanwhile. `storage.rotational` prevents that.
- The survey was not timed on a large index. What uploads gather, up to 64 MiB a disk, is documented but not charged to `transfer_memory`.

## What was checked

At 98fbc9da: 5,036 fresh `store` seeds, with 101,247 crashes, had no violation, so none was refused promised room.
Of 1,373 fresh `cluster` seeds one failed, 502895833113815: with two nodes away, a settled key was `Unavailable`. That is an error and no wrong answer. [Others like it were traced later](fresh-seeds-after-three-features-met.md).

Odd `cluster` seeds from 2^48 on keep bodies in small extents, and campaigns now start there. No die is thrown for it, so pinned seeds draw what they drew.
The SIGKILL test has a second run with small extents. Disks that d2576b7 wrote are opened as hard disks, take large bodies with no byte moved, and find them after a kill.
