# After a rebuild from an old map, members that have left a partition say that its lost objects never existed

Kind: wrong answer. Status: partly fixed.

**How it showed.** In a scene, on 24 seeds of 24. A partition moves to three other disks, which then go back to images from before the move. The registry is rebuilt from a map that is older than the move too,
as the copies on the disks may be when only [a slow backup](a-slow-backup-lacks-objects.md) is left. Gets of its objects gave 404, and nothing was in doubt.

**Cause.** The rebuilt map seats the first three disks, which have forgotten the partition. Each has a note that it left, but [told the map](members-that-left-after-the-backup.md) only if the partition had a floor.
One in which nothing was ever deleted has none.

**Fix.** In `FloorNotes::left_since`, a disk with such a note tells the map with no floor too, unless the partition is in doubt already.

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

## What is left

A disk that left under an earlier release has no note. With no floor it cannot be told from a member of an empty partition, so it is still believed. No record of the loss is left then, which is that same limit.

Nor has a disk a note until it begins to forget. It still has its keys then, but may lack later writes. So if only one member has a note there is no doubt,
and a write that the successors have lost is missed. The second test showed that on 6 seeds of 24, before it waited for both notes.
That first form is kept as `known_issue_a_member_that_has_not_noted_that_it_left_counts_as_current`. No fix has been tried.

Found by reading, and not staged: `left_since` skips a partition with no floor that is already in doubt, and the rebuilt map keeps that doubt's epoch. A value written after it is then served, though the restored successors have lost a later one.
