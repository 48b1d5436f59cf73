# After a rebuild from an old map, members that have left a partition say that its lost objects never existed

Kind: wrong answer. Status: partly fixed. Found by: whoever attacked the fix for slow backups.

**How it showed.** In a scene, on 24 seeds of 24. A partition moves to three other disks, which then go back to images from before the move. The registry is rebuilt from a map that is older than the move too,
as the copies on the disks may be when only [a slow backup](a-slow-backup-lacks-objects.md) is left. Gets of its objects gave 404, and nothing was in doubt.

**Cause.** The rebuilt map seats the first three disks, which have forgotten the partition. Each has a note that it left, but [told the map](members-that-left-after-the-backup.md) only if the partition had a floor.
One in which nothing was ever deleted has none.

**Fix.** In `FloorNotes::left_since`, a disk with such a note tells the map with no floor too.

**Test.** `members_that_have_left_a_partition_do_not_answer_for_its_lost_keys`, in `crates/sim/tests/cluster/slow_backups.rs`, and
`no_old_value_is_served_if_two_members_have_left_and_their_successors_go_back`, in `roll_call.rs`.

## Cost

Two members that have left now cast a doubt even if the true ones return with everything, as they already did under a floor. The partition's older keys give errors until `accept-survivors`.
`a_node_that_only_the_disks_know_of_is_waited_for_though_the_operator_does_not_name_it` used to heal without one. It now accepts if there is a doubt, and checks that the last put is served.
Its old expectation is kept as `known_issue_a_rebuild_that_seats_two_members_which_have_left_needs_an_acceptance`.

## Attacked

A second reader looked for a narrower rule, under which that scene would heal as before.

| Rule | Why not |
|---|---|
| Doubt only if all three have left | The third may have been behind. It is in that very scene. |
| No doubt if the successors turn up and hand over | They may have gone back to the middle of the move, or to before a later put. |

The second test stages both: it is the same scene with both notes written, but the successors go back to before the last put. What is left is then what a history without that put would leave, with nothing lost.
So no rule can heal the one unasked and give errors in the other.

A rule could tell the first scene from these two, as its successors show no sign of a finished move. It would need a new message and a change to the map, and it would serve the second test's old value,
which only the first of the [limits](../../docs/promises.md#limits) excuses. It was not tried.

## Members that have no note

A disk has no note until it begins to forget, and none if it was away. It still has its keys then, but lacks later writes. It counted as current, so a write that the successors had lost was missed.
Four things were wrong. Without its rule, each test fails on so many of its 24 seeds.

| What was wrong | The rule now | Test in `roll_call.rs` | Seeds |
|---|---|---|---|
| The successors' folders had a later map, but the rebuild had not asked those nodes: they were unknown, or at new addresses | A node that starts under a roll call with such a map says who has left its partitions (`Map::leavings_known_to`). Its disks' stamps show which map is later | `a_member_that_has_not_noted_that_it_left_does_not_count_as_current` | 3 |
| | | `nor_do_members_that_have_gone_back_to_before_they_left`, `nor_does_it_if_the_rebuild_could_not_ask_the_nodes_that_know` | 24 |
| For a second after a move, no folder need have its end. The folders of those that took the write need not be restored for this | A disk acknowledges a write only when its node has saved a map with the partition's present seats | `nor_does_one_whose_move_had_only_just_ended` | 22 |
| A note was passed over if the partition had no floor and was in doubt. The copy's doubt was older than the value that was then served | That exception is gone | `members_that_have_left_cast_a_new_doubt_where_the_saved_maps_have_an_old_one` | 24 |

Those fixes showed the fourth: [an acceptance could be undone at once](an-acceptance-is-undone-by-a-round.md).

**Cost.** After a partition's seats change, the first write to each of its disks may wait for one save of the map. That was not timed.
Members that have gone back to before their notes now cast the needless doubt too. So `so_is_one_that_is_known_only_to_a_disk_which_the_map_lacks` now accepts the survivors, and checks that the last put is served.
To ask first whether the successor has lost anything would spare that, and would miss a disk that goes back, or fails to open, a moment later.
That test's old expectation is kept as `known_issue_a_rebuild_needs_an_acceptance_if_only_the_successors_know_that_two_have_left`.

Attacked: a node that was stopped before it had said who has left saved the rebuilt map over its own, and the old value was served. It now saves no map that lacks what it has yet to say (`untold_leavings`).
The test is `nor_does_it_if_those_are_stopped_before_they_have_said_so`. These held: `nor_does_it_if_those_crash_before_they_have_said_so`, `members_that_have_left_cast_no_second_doubt_when_they_restart`
and `puts_and_a_move_go_on_while_the_folder_of_another_member_hangs_or_fails`.

Attacked again, by reading: the refusal to save cannot last. It holds only until the node has enrolled, and enrolling begins by naming those who left, which needs the registry and no saved map.

## A member that had not left

`cluster` seed 107832410235055 ended in a needless doubt. The registry forked during a move. The move ended in the history that was ratified, and the rebuild went on from that.
A node had opened its disk in the other history, so its map seemed the later one, and it said that the new member had left. One roll-back then counted as two losses.

Stamps cannot tell a later map from one of another history. So until its roll call ends, a rebuilt map keeps the trail of its copy. If that has all that is ratified in the node's map, no disk can have forgotten a partition since.
The node then names only a member that its map shows as having left, or as removed (`Map::may_have_left`). In every other case it names as many as before.
Nothing is lost by that: a member that is not named was still joining in the other history, and each write there needed two of the next three.

The test is `a_member_that_took_its_seat_in_another_history_is_not_said_to_have_left`, in `restored.rs`. Without the rule it fails on all 24 seeds.

**Cost.** The map is up to 128 KiB longer during a roll call. The trail is a new last field of format 9, which no release has written.
A joiner whose move was cancelled in the other history is still named, as writes there may have passed it by.

## What is left

The [needless doubt](#cost).

If no member has a note, as under an earlier release, and the successors' folders go back with their disks, no record of the loss is left. That is the first of the [limits](../../docs/promises.md#limits).
A node that is given up with `--without`, and returns after the roll call, is the second.
