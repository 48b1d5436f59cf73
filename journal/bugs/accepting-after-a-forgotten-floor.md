# After a rebuild that lost a floor, accepting the survivors can bring deleted values back

Kind: wrong answer. Status: fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

By reading, and then in a scene. A disk misses a delete and is replaced, and the members drop the tombstone. The registry is lost, and every node's folder goes back to before all that.
The rebuilt map has every partition [in doubt](../buckets-on-the-disks.md#a-floor-that-only-the-map-remembered), and `accept-survivors`, the only way back to service, serves the old disk's value.

## Cause

Only a floor, with the members that settled it, says that what they lack has been deleted. The disks kept no more than the epoch of the last rise, so a merge took the old value for a write that the others missed.

## Fix

Each member notes its partitions' floors on its disk. After a rebuild, a value that such a disk lacks below its note is kept as *disputed*: it gives `PossiblyStale` until its key is written again.
[healing.md](../../crates/recovery/README.md#a-forgotten-floor) has the rules. Only the last option was built.

| | Why not |
|---|---|
| Put the floor back, and drop what the disks with the note lack. | A restored registry uses epochs twice, so an acknowledged write of another history may lie below that floor. A scene stages just that. |
| Rebuild from the disks' copies of the map. | It would drop the same write, and a disk that is away cannot be asked. |
| Refuse to accept while any key is ambiguous. | One key would hold up its whole partition. |
| Write the value as lost, and salvage it. | Listings show lost objects, and repair would never rest. |
| **Set one bit in its version.** | Chosen. It erases nothing, and spreads as any newer write does. |

## Test

`accepting_survivors_after_a_forgotten_floor_brings_no_deleted_value_back`, and the rest of `crates/sim/tests/cluster/forgotten_floors.rs`. With the notes ignored, 13 scenes failed on 24 seeds of 24.
Passing a floor on, the two waits of `accept-survivors`, and the rules for claims and for late disks each have a scene that fails without that part alone.

The oracle let any doubt pass once a rebuild had lost a floor. Now it allows only the doubt that the recall itself cast. It allows a dispute only over a write that lay below a floor, and is not
the last that was acknowledged unless the registry has forked.

Attacked, by its author: a second history, a second restore, a forgotten split, an old claim, an aborted upload, a disk that returns after the acceptance, witnesses with no seat or no id, and disks with no notes.
That found [a loss of data](members-that-left-after-the-backup.md), which was older than this fix.

Attacked again, by somebody else. Conditional writes, tags and copies that depend on a disputed value all fail, as they should. Three things did not hold:

| What broke | The rule now | Test |
|---|---|---|
| Two members finished an old claim before the one witness had seen it, and so wrote a deleted value anew. | No claim from before a rebuild is finished while its partition is in doubt. | `an_old_claim_is_not_finished_before_a_witness_has_seen_it` |
| An aborted upload was handed over after the acceptance, and two members with no note completed it. | Whoever hands over an upload or a claim asks the members first. If one disputes it, all get it as disputed. | `an_aborted_upload_that_is_handed_over_late_is_disputed_on_every_member` |
| `check-disk --export` gave a disputed object as any other. | `objects.jsonl` marks it. | `an_export_says_which_objects_are_disputed` |

Both scenes fail on 24 seeds of 24 without their rule. The oracle now wants the floor behind a dispute to be from before the last rebuild.

## Cost

- Each rise of a floor costs each member one small entry, and each pass one flush. None of it was timed.
- A disputed key fails the listings that reach it until somebody deletes it or puts it again. Each is logged, and no command settles them all.
- A put that had failed, or a write of a second history, is disputed too if it lies below the floor and a witness lacks it.
- After such a rebuild, each witness with no seat lists the whole index of each member that it hands over to.
- After any rebuild, `accept-survivors` waits for the roll call, and merges twice.
- While a partition is in doubt, a key with an unfinished claim from before the rebuild takes only plain puts and deletes.
- The top bit of a version's `born` has a meaning, and there are three new messages and one new change to the map.

## The notes came too late

A disk noted its floors only when it next collected garbage, up to five minutes later. That left two gaps, and in each the deleted value was back.

| The gap | The rule now | Test |
|---|---|---|
| An earlier release had dropped the tombstone, and the restore came just after the upgrade. | A disk notes its floors before it first opens under this release. | `a_disk_notes_its_floors_before_it_serves_under_this_release` |
| With no upgrade at all: the members that had dropped it were drained, and took their notes back. The new ones had none yet. | A disk that joins, or was rolled back, notes the floor before it records its round. | `a_disk_notes_the_floor_before_it_takes_a_seat` |

Such a round costs one more read of the registry. The note takes the place of one that was written anyway.

Attacked: full disks write these notes, and serve after an upgrade and a rebuild (`full_disks_note_their_floors_and_serve_after_an_upgrade_and_a_rebuild`).

## No disk has a note

The value still returned if an earlier release had dropped the tombstone, and the registry and all folders were lost before any member had opened under this one.

An earlier release kept only the last rise of any floor. A first attempt took that for the floor of each partition of which the disk has a key. It mended the scene, and was undone, as it puts live objects in dispute with every disk healthy.
No rule can tell the two apart. In one run, A misses a delete and the others drop its tombstone. In the other, nothing deletes the key: the partition splits, the key's half moves to A and two new disks,
which are destroyed, and the rest drop tombstones of the other half. The saved maps know of neither, and the disks are left with the same keys and the same last rise.

But an error is right in both runs, so the rule is back. Such a disk *presumes* its last rise to be the floor wherever it has a key or a seat, unless the rebuilt map knows of that rise (`FloorNotes::presume`).
A presumed floor is a note of its own kind, also when it is passed on. It disputes what the disk lacks, and never shows the disk to be settled: that would have values dropped on the word of a member that had begun to forget them.

`no_deleted_value_returns_though_no_disk_has_noted_the_forgotten_floor` and the two scenes after it fail on 6 seeds of 6 without the rule.
`a_floor_that_no_disk_has_noted_costs_no_live_object_though_it_may_put_it_in_dispute` used to demand that every object is served. It now allows a dispute, and then demands the right value as possibly stale, and a put that is served.

The cost is one pass over the index when such a disk first opens after such a rebuild, and needless disputes: up to all older objects of a partition that the disk had left.

## No note, no seat and no key

The value still returned if none of the disks that knew of the delete had a seat in the rebuilt map, or any key of the partition. Nothing then shows that they were ever in it.
The run that looks the same is one in which the partition never moved, and those disks dropped tombstones of another.

To presume the floor there too was twice turned down, as was [a refusal](../attacking-kept-copies.md#why-no-refusal-closes-the-last-row). But that weighed a price, and was no proof:
a dispute is an error in both runs, erases nothing, and has a remedy. So such a disk now also presumes its last rise in **every partition that is in doubt** and has a lower floor.
The disk recalls its rise first, which puts all of them in doubt.

| Option | Result |
|---|---|
| Only where it has a seat or a key, as before | `no_deleted_value_returns_if_the_disks_that_knew_have_no_note_no_seat_and_no_key` fails. |
| In every partition, in doubt or not | That passes. But a plain upgrade disputes the live objects of a cluster that had accepted long ago: `such_a_disk_disputes_nothing_if_it_is_upgraded_after_the_acceptance` fails. It differs in one expression, and was not committed. |
| Only if the disk's stamp is above the map's | Not built. Any restart raises the stamp, and an opening under the rebuilt map hides the difference. |
| **In every partition that is in doubt** | Chosen. Both pass on 24 seeds. |

Reading found one trap. A rebuild from a format-7 map that has lost nothing casts the same doubt, and that cleared the map's record of which floors it had kept.
Each disk would then have taken its rise for forgotten, and disputed all that it lacks. `RecallFloor` now empties each span and keeps its start (`a_rebuilt_map_has_kept_only_the_floors_that_its_copy_had`).

**The cost is high where the rule applies.** With more than three disks, some disk lacks each object, so nearly every object from before the rise is disputed. Each such disk lists every member's index, and disputes one key at a time. That was not timed.
No command settles them all: each is read as possibly stale and put again (`a_live_object_that_such_a_disk_lacks_is_disputed_and_can_be_put_again`).
It takes disks that a build before 0.1.0 ran last, the loss of etcd, and every `state_dir` restored.

## 0.1.0 made the first opening

A disk presumed only at its first opening after a build before 0.1.0, and 0.1.0 presumes nothing. But the stamp shows that the disk began its notes after the rebuild, and it still has no timeline.
Such a disk now presumes once, in each partition that is in doubt and has not been accepted (`FloorNotes::presume_late`). If a later rise has replaced its note, it presumes the epoch before the rebuild.
To presume at every opening was not built: any restart before the acceptance would widen the disputes.

The tests are `no_deleted_value_returns_if_0_1_0_was_the_first_to_open_the_disks_after_the_rebuild` and the scene after it. They stage the notes of 0.1.0, and do not run it.
A lost disk follows the same rule when it hands over, which has no test. A disk that an unreleased build opened after 0.1.0 has a timeline, and is not covered.

## What is left

An earlier build has accepted the survivors, and has served the value since: `known_issue_a_deleted_value_stays_if_an_earlier_release_has_accepted_it`.

**No store can tell.** Take the two runs of "No disk has a note", in which a key was deleted, or was not. The disks hold the same bytes, and the earlier build accepts both in the same way. After that the cluster is whole, and serves the key.
In the second run P1 demands that it goes on doing so, and an upgrade must open all data. An error in both would fail nearly every object from before the rebuild, in a cluster with no fault. That was tried, as the second option above.

A disk that is away at the acceptance has been given up by the operator, which is the second limit of the promises.
