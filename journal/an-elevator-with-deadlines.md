# An elevator with deadlines

This entry records the work as it was first built, in simulation only. It has since been merged, [adapted to small disks](small-extents-on-small-disks.md) and [run on real processes](hard-disks-on-real-processes.md).

The old elevator gave a hard disk one run at a time, and committed in fixed turns. So each request paid a whole seek and half a turn of the platter, and commits took 40% of a busy disk.
An earlier study showed with a prototype what to do instead. This is that design without its switches, and with timings that are learnt.

Commit 8425133b has the elevator alone, on the old layout, but lacks the fix of 2d62ffda. Later commits include small extents and the band, as of 07af5569.

## What is built

`crates/store/README.md` has the rules, and `store/src/tuning.rs` the numbers. Most numbers are the study's, and were not tuned again. The old elevator is gone.

| Where | What |
|---|---|
| `store/src/scheduler/elevator.rs` | Who goes next: commits by deadline, six requests at the drive, one long run at a time, a timer |
| `elevator/queue.rs` | The classes, and joining neighbours into one request |
| `elevator/drive.rs` | What the drive has, how loaded it is, whether it caches writes, and reads that share a request |
| `elevator/timings.rs` | The cost of a request: four weights, fitted to reads by a Kalman filter |
| `disk/src/real/sysfs.rs` | `rotational`, `write_cache` and `zoned`. Only a block device is asked, not a file. |
| `cluster/src/policy/selection.rs` | A quote includes four times the seek, and one under 12 ms is taken. |

Where it differs from the prototype, and why:

- **A lightly loaded disk commits at once.** Load leaves out commits, or one writer in a loop would make itself wait.
- **Starvation.** An overdue run that has given way once goes before any further commit. A late commit holds back only reads that are younger than itself. Without either rule, a test starves.
- **A get shares a read in flight only if no write to those sectors has completed since.** The read may span a hole that has been filled meanwhile. The reads that check whether a drive still works never share, so they now count as `index`, not `get`.
- **The timer's end counts, not the clock**, as a device need not have a clock.
- **The kernel's word is only a first guess.** Many virtual flash disks say that they rotate. Ten quick reads overturn it.

## Numbers

All are from `hard-disks --workload archive --disks 1 --like-16tb`, in simulated time, with the write cache off unless said. They are the p99 of first byte/put in ms. The limits are 50/100, and a miss is **bold**.
A lever was switched off in a throwaway build, by setting its constant or skipping its branch.

### Each lever, on a disk that is 10% full

The old layout, at 8425133b: `--full 10 --phase 10x100 --phase 100x30 --phase 220x80`. The figures are for 220 operations a second.

| | Seed 1 | Seed 2 |
|---|---|---|
| The old elevator | **71/102** | **53/92** |
| The new one | 28/90 | 28/90 |
| The old one, write cache on | **45/128** | 34/98 |
| The new one, write cache on | 29/91 | 27/90 |
| A queue of 1, not 6 | 45/86 | 34/82 |
| A deadline of 50%, not 78% | 35/74 | 36/73 |
| A deadline of 70% | 34/87 | 27/83 |
| Runs of 1.1 MiB, not 5 | 29/90 | 26/88 |
| No seek in the quote | 32/93 | 29/89 |
| No shared reads | 29/90 | 26/88 |
| No learning | 28/88 | 28/89 |

Commits take about 250 ms of each second, down from 410 to 440. The median put rises from 49 to 57 ms. At 10 operations a second it is 12 ms (old: 11), and 48 without the rule for light loads.

### 85% full and aged, on the old layout

Seed 1, one run: `--full 85 --age-turnovers 3 --phase 20x400 --phase 60x200 --phase 70x200 --phase 80x200`.

| | 20 | 60 | 70 | 80 |
|---|---|---|---|---|
| Old | 35/63 | 43/79 | 46/96, losing room | **3,797/10,104**, and 940 failed |
| New | 37/86 | 35/89 | 39/94 | 39/93, with steady room |

One thing is worse. Ageing at full speed left 6.0% of the spare room free, against 9.9%, and in the first phase puts over 1 MiB had a p99 of 4.1 s, against 0.13. It was not traced.

### 85% full and aged, with small extents and the band

`--full 85 --age-turnovers 3 --phase 60x200 --phase 100x100 --phase 142x200 --phase 160x150 --phase 180x150`. First the code as it stands, where no request failed or was refused:

| | 142 | 160 | 180 | Puts over 1 MiB at 142, p99 |
|---|---|---|---|--:|
| Seed 1 | 36/91 | 39/92 | 46/95 | 459 |
| Seed 2 | 36/91 | 36/92 | **45/103** | 539 |
| Seed 3 | **45/107** | 40/93 | **45/101** | 1,517 |
| Seed 1, write cache on | 38/92 | 38/94 | **52/1,481** | 492 |

**So the worst of three runs misses 142**, though all hold 160. In that phase bodies came at 14.5 MB/s rather than about 10.5, and there were 6 `behind_waits` and 166 `epoch_restarts`.
The miss with the cache on had 72 and 3,116. A guess, not tested: a member that is slow with a body is recorded as behind, and small puts pay for the new epoch. The study advised a longer `behind_after` for bodies, which is not built.

The levers were measured at ab1a42c9, which still joined a commit's writes, once each and on seed 1:

| | 142 | 160 | 180 |
|---|---|---|---|
| All on | 38/91 | 39/93 | 40/95 |
| All on, seeds 2 and 3 | 36/90, 36/90 | 41/92, 44/98 | **51/100**, **55/102** |
| A queue of 1 | 46/82 | **4,891/3,720** | **4,932/1,197** |
| A deadline of 50% | 43/78 | **65/1,283** | **84/865** |
| Runs of 1.1 MiB | **41/159** | **45/1,878** | **71/3,423** |
| No seek in the quote | 38/92 | **40/112** | 42/95 |
| No shared reads | 37/90 | 41/94 | 41/98 |
| No learning | 37/90 | 39/93 | 46/96 |

The queue, the deadline and long runs each pay. The last three are within the spread between seeds. Learning could hardly show, as the first guess was made for this very model; unit tests show it following a slower drive.

## What failed

**Joining all adjacent writes**, as the prototype did (8425133b). Seed 5930 of the store's simulator, at ab1a42c9, reported a lost tail with no excuse, under rot. The oracle knows a batch only by the write that it begins, so it would not see
the second of two joined batches being hit. That cause was read from the code, and not traced in the run. But joining is wrong anyway: one misdirected write could take a batch and its echo, or both copies of a leaf.
So writes of the log and the index now go side by side, and never as one. The oracle is unchanged. The fix changes every run that seeks, so that the same seed now passes proves little.

## What was seen to pass

- The store's simulator at 2d62ffda, whose code is the final one but for tests: 25,039 seeds from 5000 on, with 499,901 crashes, 106,515 of them under the elevator. The cluster's: 1,535 seeds from 1 on. No violation.
- The 93 tests of `sim/tests/store`, the unit tests of `store` and `disk`, and clippy on those two crates and `cluster`.
- The unit tests of `cluster`, but for two that do not involve the elevator. `messages_have_their_recorded_bytes` lacks a sample of `MissedRollCall`, and `a_put_waits_for_the_flush_of_a_third_replica_that_is_a_little_slower` was reported to fail without this work too.
- Each of these rules was taken out, and a unit test failed: giving way once, the light load, the timer, holding reads back, sparing older reads, outdated reads, learning, and keeping copies apart. Without the deadline a test never ended; it has a bound now.

Tests that changed: the elevator's own are rewritten, on the `Hdd` model. In `a_get_reads_from_whichever_disk_is_free_or_soonest_will_be`, a disk's second read is now of another object, as two reads of one share a request. Its assertions are the same.

## What remains

1. Merge the last of the work on small extents, and the main line. Run the cluster's scenes, `disk/tests`, `store/tests` and the tests of `cairn`: none was run.
2. Trace the miss at 142 on seed 3, starting with `behind_after`. Then the 4 s after ageing: on a disk that is short of room, moves are now in the class of bodies, and no longer go with the commit.
3. Run real processes on `tools/platter`. There the prototype needed `COMMIT_PERCENT` at 70. The deadline is a fixed share of the limit, and does not yet follow the observed latency of puts.
4. **Measure flash.** It bypasses the queues, and its flushes follow the old rule, but no benchmark was run. A virtual flash device that claims to rotate is treated as a hard disk until it has been read ten times.
5. Try a real block device. Sysfs and the refusal of a zoned drive were tested only on made-up folders. A hard disk that is nearly empty can still pass for flash, unless `storage.rotational` is set.
6. Measure a rebuild, even popularity and overload. None was run, and copies have a new class.
7. Read a large get's windows ahead, in `cluster/src/replica/read.rs`. The elevator joins later reads only if they wait together. Scrub and garbage collection also still read shorter stretches than a run allows.
8. Run a million seeds. The simulator's clock is random and ignores the timer's length, so it tests order and progress, and no deadline. Its oracle takes a write to lie in one extent, which a joined run of bodies or moves need not.
