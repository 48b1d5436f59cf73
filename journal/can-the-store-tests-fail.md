# Can the store's tests fail?

**Problem.** The conformance tests found one bug in the store in their first minutes, and then none in 11,704 runs. That says either that the store is
right or that the tests are blind.

## Leaving out each kind of edge

The first seed that fails, counting from 0, on a disk with no faults but crashes:

| Left out | Seed | What was seen |
|---|---|---|
| `BatchBeforeAcknowledgement` | 0 | An acknowledged write is gone |
| `BatchBeforeSight` | 0 | A read of bytes that were not on the disk yet |
| `HoldBeforeReset` | 1 | A slow client's object is damaged |
| `RunBeforeRoot` | 2 | The manifest is unreadable |
| `MoveBeforeIndex` | 3 | A read of a copy that had not landed |
| `LogBeforeRoot` | 7 | The root claims batches that were never durable |
| `BatchBeforeBatch` | 8 | An acknowledged delete is gone |
| `IndexBeforeReset` | 88 | An entry dangles |
| `RootBeforeReset` | 477 | The log has overwritten an index extent |
| `RecoveryBeforeWrite` | 836 (aimed) | All four roots are torn |
| `RootBeforeRoot` | 1,182 | The same |
| `CheckpointBeforeReset` | 1,221 | The log is cut |
| `ReadBeforeReset` | 3,453 | A read of an extent that was being overwritten |

Two of these taught us something.

- **Retries hide bugs.** Without `ReadBeforeReset`, a read gets wrong bytes, fails its checksum, is tried again at the chunk's new place, and
  succeeds. No client could tell. So the simulator also demands that a healthy disk is never read twice.
- **`RecoveryBeforeWrite` was at first caught for the wrong reason.** Leaving it out also let formatting race with its own erasing of the old
  roots, and seed 47 found that. With formatting taken out of it, 40,000 random scenarios found nothing. It takes a kill between the two root
  writes, and then a power cut that tears both areas. Our first aimed scenario missed as well, because it cut the power after 3 to 15 I/Os,
  when recovery is still reading. It is caught at 10 to 40.

## Mutants

`cargo-mutants` made 436 mutants of `scheduler.rs`, `recovery.rs`, `log/replay.rs` and `store/{reclaim,sweep,survey}.rs`. To keep it to half
an hour it ran against a cut-down suite: the named tests, 120 to 250 seeds, and none of the tests at scale. A mutant that loops for ever counts as caught.

The first pass showed a real hole. **Nothing tested recovery on a disk that misreads**: removing every retry, choosing the older of two roots,
or searching only a short way past damage all survived, as random scenarios with flaky reads excuse a lost tail. That gave `tests/store/opening.rs`.
Further survivors gave `tests/store/reclamation.rs`, and unit tests of forged frames and records, where the quick fuzzer had missed at least one.

33 are left:

| Where | How many | Why no test sees them |
|---|---|---|
| `>` for `>=` and the like, where both sides do the same: an empty window, no holds, equal generations, a device with no extents | 6 | Equivalent |
| One more retry, sector of search, free extent, or chunk in a stretch | 7 | Harmless margins |
| How far recovery reads ahead; the cap on a survey's entries; the cap on idle slack | 7 | Cost only, and the caps bind only on disks far larger than the simulated ones |
| Two counters | 2 | Statistics |
| The shape of the scores: `1/live` for `1 - live`, an age that starts at 0 | 3 | The same order, or one as good on the test's workload |
| Not forgetting an empty extent in a survey; scrub also reading held chunks; vouching for a reset with room to spare | 5 | Wasted work. The survey stays exact. |
| Turning greedy when desperate for room | 2 | It guards against a crash loop on a full disk, in which each life half empties another extent. No run has got there, so a unit test has since made the state up. |
| Checking for room between the records of one move | 1 | **Not covered.** The reserve has always been larger than one move's records. |

### What has changed since

I ran it again on the lines that had changed, at 63b2e15 to 0c994ab: first against the simulator's named tests and a few dozen seeds, and then, having written unit tests for
what survived, against those. The machine was too busy to finish, and a few of the mutants that timed out may only have been starved.

| Where | Tried | Left | Why no test sees them |
|---|--:|--:|---|
| `recovery.rs`, `log/replay.rs` | 6 | 0 | |
| `scheduler.rs` | 21 | 1 | It hands on the wait that is quoted to a get, which only steers the choice of replica. |
| `reclaim.rs` | 101 | 4 | The cap on idle slack and the shape of the scores, as before. 23 had survived the simulator alone, which gave `reclaim/tests.rs`. |
| `sweep.rs`, `survey.rs` | 29 | 5 | Four make a hard disk's stretches another length. One does not forget an empty extent, as before. |
| `cushion.rs` | 17 | 1 | It grows faster, to the same bound. |
| `elevator.rs`, `gauge.rs`, against their unit tests only | 108 | 35 | They change the order of requests, or an estimate of their time, and any order is safe. 17 were in the quoted wait, which has a test now. |
| `merge_room.rs` | 12 of 78 | 3 | The pace of saving up for a merge, which has a test now. **The other 66 were not tried, nor `space.rs` and `peak.rs`.** |

## The long campaign

Seeds 0 to 59,999 found two more bugs ([rot](rot-in-the-index-and-the-log.md) has them), so 11,704 clean runs had meant little. With those fixed
(commit ecb8eb6), seeds 0 to 199,999 gave **3,592,436 crashes and no violation**.

| Reached | Times |
|---|--:|
| A crash in mid-move | 247,000 |
| A crash in a checkpoint | 750,917 |
| A crash in recovery | 1,675,733 |
| A crash with a reset pending | 578,377 |
| A reset that raced a read | 5,588 |
| A put refused by a full disk | 8,820,290 |
| A stall for lack of room | 1,120 |
| A tail lost to rot, and reported | 758 |
| A merge abandoned for lack of room | 2 |

The last is barely tested. Nor do these seeds draw a disk that seeks, so the ordering of I/O for hard disks has only its own 1,000 seeds.

At 0c994ab, 60,000 fresh seeds gave **1,078,146 crashes and no violation**: 75,705 in mid-move, 227,958 in a checkpoint and 501,634 in recovery, and 213,020 on a disk that seeks. 1,052 resets raced
a read, and 2.7 million puts were refused as full. There were only 24 stalls, since [their commonest cause is gone](room-on-a-full-disk.md#why-puts-waited), so it is now the test of a disk that is kept full that
exercises them. The test of crashes during garbage collection passed on a real file at full length, with 133 kills.
