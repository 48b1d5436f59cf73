# A disk that was declared lost after a restore returns, and undoes later puts

Kind: lost data. Status: fixed. Found by: the simulator's random runs.

## How it showed

`cairn-sim restores --seed 44910003950997`, at about f475385. Two machines and the registry went back to epoch 15. The third disk was away, and was declared lost. It had the tombstone of a failed conditional delete, born in epoch 23.
A put-if-absent was acknowledged at the same step, born in epoch 21. The disk returned, the registry was rebuilt, both members copied the tombstone, and the key read as absent.

None of the three limits covers that. The operator gave up the writes on the absent disk, but the put came later, and two healthy disks had it. Nor is it one of the other known issues, in which old values are served.

## Cause

Versions are ordered by epoch. A restored registry [waits for every node](a-restored-registry-is-believed.md), and `declare-lost` ends that wait. The log then went on from the backup, and used the lost history's epochs again.
Until it had passed them, its writes sorted below that history's. Conditions have nothing to do with it: a plain put was undone in the same way.
So it was after a mistaken `trust-registry`. And with no operator at all, a node that joined after the backup returned and undid later puts.

## Fix

Before a restarted registry is vouched for, the map *leaps*, unless every node kept running. One delta skips epochs, up to the time of day in milliseconds, and fences every partition (`crates/map/src/leaps.rs`).
A log grows more slowly than that. So the leap is beyond the lost history even if that has leapt too, as it has after a backup for which everything was stopped. A leap of a fixed length would not be.

- The time is the median of up to five clocks. If that is over a minute behind the map, the leap is 2^24 epochs.
- The map keeps its leaps, and a disk or node from a skipped epoch asks for a rebuild, as before. A floor that rose in one counts as forgotten.
- A rebuild goes 2^44 epochs, and so beyond every leap that its copy never saw, whatever the clocks say.

Attacked: two more scenes lost a put.

| What went wrong | The rule now |
|---|---|
| The lost history had been rebuilt, and the restored one was rebuilt from the same copies, to the same epochs | A rebuild adds the time of day too. A disk of the earlier one still asks for another rebuild, as the two may share ids |
| A conditional put is only a step above the old version. The rebuild went on from the map of the returning node, so its disk was a member again, and its plain put won | A leap is ratified, so the rebuild prefers it. An unvouched disk has no round before that |

Considered: to keep the lost disk's versions from being handed over. The rebuild may go on from a map that never heard of the restore, and after `trust-registry` the disk is a member.

Attacked again, on real processes. The first case lost 50 puts of 50 without the leap, and none with it. Power cuts under load and upgrades held. These did not:

| What went wrong | The rule now | Test |
|---|---|---|
| The restored cluster's first floor was above the whole lost history. Of 50 objects that only later nodes had, 44 were taken for deleted when those returned. Before the leap that took a log which had outgrown the lost one | The map keeps its leaps through a rebuild. A value from a skipped epoch is kept as [disputed](accepting-after-a-forgotten-floor.md) | `a_floor_that_has_leapt_over_a_put_does_not_erase_it` |
| Two `trust-registry` at once. The second found the map just ahead of its clock, and went 2^24 epochs, as then did every leap for hours. The first case was back | A clock that is under a minute behind skips nothing | `two_leaps_at_once_do_not_outrun_the_clock` |
| No partition fitted its row in the map any more, whose epochs had 32 bits | They have 64, so a row takes 61 bytes and not 37. The encoding is the same | `a_partition_at_rest_takes_only_a_row_after_a_leap_or_a_rebuild` |

## Test

In `crates/sim/tests/cluster/registry_runs.rs`: `a_disk_that_was_declared_lost_after_a_restore_returns_and_undoes_no_put`, and the others with `undoes_no` in their names. Seven of them fail without the leap.
`a_leap_skips_epochs_and_a_position_among_them_is_noticed` is in the contract of all registries. The first seed passes, but had already come to take another course. `cluster` seed 209012842538858 lost a put in the same way just before the fix.

Six older scenes need a second history that uses the same epochs, or that a rebuild passes over. They now turn the registry back with its memory, which makes no leap. Four of them are played with a leap as well.
Somebody else checked those, and the one whose late rebuild was moved: six of the seven still fail with their own rule taken out. The one about a forgotten floor was only read, and asserts what it did.

## Cost

- **Formats.** A new kind of delta, and a field at the end of the map, which grows by about 25 bytes with each leap. After the first leap an epoch has 13 digits and takes six bytes, and seven after a rebuild. It took one to four.
  Each version in an index has one, or two if it is conditional, and each partition in the map has about five.
- **Availability.** After a power cut that takes the registry, the first rounds wait for one ratification, which took 0.2 s in a simulated run. A registry that is restored to before a leap must be rebuilt.
  Where two histories have each ratified something, a rebuild goes on from the one that leapt last.

## A floor that has leapt over a delete

If the restored cluster raised its floor before the lost history's disks returned, their tombstones were below the horizon, and the deleted values stayed. So they did if that history had dropped its tombstones, as its floor was the lower one.

**Fix.** No floor is lowered. A tombstone from a skipped epoch is handed over where a member has an older value, born anew at the floor. It gives way to a later conditional write.
And a floor from a skipped epoch counts as [forgotten](accepting-after-a-forgotten-floor.md), so its witnesses have those values disputed.

**Test.** `a_floor_that_has_leapt_over_a_delete_does_not_undo_it` and `a_floor_that_has_leapt_over_a_dropped_tombstone_does_not_undo_its_delete` fail without it. `a_delete_that_a_floor_has_leapt_over_undoes_no_later_put` guards it.

**Cost.** A claim or a copy for each such delete. As for puts, the rule ends when a floor next rises after the rebuild, so it covers the disks that answer the roll call.

## What is left

**Later:** [histories that have both written are no longer merged](../histories-that-both-wrote.md), which closes all that follows. The scenes are now in `two_histories.rs`. Each demands an error, and the right value after the remedy.

A put was still undone in two cases.

- **The lost history was rebuilt more often than the restored one**: `a_lost_history_that_was_rebuilt_undoes_no_put`.
- **It had leapt, and most clocks went back to before that**: `a_lost_history_that_has_leapt_undoes_no_put_if_the_clocks_went_back_too`. Nothing in reach then differs from the moment of that leap, so no rule can be sure to go further.

Tried for the first, and not kept: rebuilds go to the time of day as leaps do, and no further. That mends the scene. But then a rebuild rests on the clocks, which it never did, and
`a_rebuild_is_beyond_a_leap_that_its_copies_never_saw_whatever_the_clocks_say` loses a put. Without clocks one of the two must fail, as a leap and a rebuild from one backup cannot each be beyond the other.

Tried next, and not kept: leave the epochs alone, and go by the clocks only when the two histories meet. The rebuild goes on from the map that was ratified last by its time of day, and a hand-over gives way to a write from before
more rebuilds whose counter is later. The rebuilt history's put is then erased on 24 seeds of 24, as was meant. But so it is when it is the later one:
`a_history_that_was_rebuilt_under_slow_clocks_keeps_its_put_against_one_that_had_leapt` loses an acknowledged put on 24 of 24, and passes without that rule.

**No order of the two writes is right in every run.** Take a rebuilt history and one that has leapt, from one backup, each with an acknowledged put. In one run the rebuilt one came first. In the other it came second, and the clocks had been set back for it.
Neither has seen the other, so every disk and node has the same bytes in both runs, and the later put is a different one. The same holds for two histories that have both leapt. So whichever is served, one run loses a put.
Only an error is right in both, with both values kept for the client to choose from. That was not tried: a key has one version, and a dispute keeps only the higher.

By reading, there is no leap if the registry is [turned back with its memory](machines-turned-back-with-their-memory.md#with-the-registry), or every node in its map is. And `trust-registry` ends the wait for the ratification.
