# A rebuild from old folders erases a partition whose members have all been replaced since

Kind: lost data. Status: fixed. Found by: the developer who fixed the acceptance of survivors after a forgotten floor, in attacking that fix.

## How it showed

By reading, and then in a scene, on 24 seeds of 24. A floor rises, the nodes' folders are backed up, and all three members are drained. The registry is lost and the folders are restored.
After the rebuild, the partition's older objects are on no disk.

## Cause

The rebuilt map seats the three empty disks, as members that have settled the floor. What such a member lacks below the floor counts as deleted, so the true members dropped their copies
and did not hand them over. No scene had a floor in the folders that it restored.

## Fix

A disk notes that it has left a partition before it forgets any key of it. If a rebuilt map still seats it there, it tells the map before it opens, and then counts as a newcomer. With no settled member
left the floor falls, and everything is handed over. An earlier release left no note, so a disk with none that has no key of the partition, and a higher stamp than the map's, does the same.

## Test

`members_that_have_since_forgotten_a_partition_do_not_have_its_keys_dropped` and `nor_do_those_that_forgot_it_under_an_earlier_release`. Each failed on 24 seeds of 24 without its rule.
The second now passes without the search for keys, but `the_last_copy_is_served_though_a_member_with_no_note_and_no_key_lacks_it` does not.

## Cost

One flush for each pass that forgets partitions. A partition with two such members is in doubt until `accept-survivors`. After such a rebuild, a disk with no notes may read its whole index before it opens.

Under a floor from before a rebuild, each key that a disk drops on a member's word costs one more call, with a new message (`IsSettled`). No tombstone is dropped during a roll call. Nothing was timed.

A rebuild from a copy of the map that an earlier release saved puts every partition in doubt, if a member has no note yet. `accept-survivors` is then needed even if nothing was lost.
Lost disks stay in the map until the roll call and such a doubt are over. Each disk's stamp says since when it has kept notes, in a field that was zero.

## Attacked

By somebody else. The first two rows lost data. Without its rule, each scene fails on 23 or all of its 24 seeds.

| What broke | The rule now | Scene |
|---|---|---|
| A former member was cut off during the rebuild. It never opened again, so it never said that it had left. | A serving disk says so at each rebuild. And whoever is about to drop a key first asks the member what its notes say. | `nor_does_it_if_the_true_members_return_later`; `a_member_that_has_left_and_serves_through_the_rebuild_has_no_key_dropped`, for which either rule is enough |
| An earlier release was stopped halfway through forgetting a partition, so the disk had some keys and no note. | During the roll call no floor is noted, and a member with no note is not believed by a disk that may have taken its place. That disk has it recalled. | `members_that_an_earlier_release_stopped_halfway_through_leaving_have_no_key_dropped` |
| A disk noted that it had left before that was ratified. A rebuild then recalled a member that had forgotten nothing. | The note waits for the ratification. | `a_member_that_was_only_about_to_forget_a_partition_still_counts` |
| The second rule let a member drop a tombstone with no note, and after another rebuild the value was back. | Tombstones wait for the end of the roll call. | `no_tombstone_is_dropped_without_a_note_during_a_roll_call` |
| The second rule took a removed disk with the highest id for a new one, and its deleted values were back. | A new one has also seen a map as late as the floor. | `a_forgotten_disk_at_the_roll_call_brings_no_deleted_value_back` |

The oracle now allows no doubt in a partition from which a member was recalled that had never left it.

A third reader staged two cases that had only been read. Both failed on 24 seeds of 24, and mending them showed three more faults.

| What broke | The rule now |
|---|---|
| Members had been stopped halfway, and the true ones were given up for the rebuild. The floor rose again at once, so those dropped their keys when they returned. | A member with no note, under a copy from before its upgrade, casts a doubt. No floor rises or is noted in it, and the member can still be found out. |
| The controller removes a lost disk with no seat, which then looks like one that was removed long ago. | It waits until no member can be missing. |
| After the roll call, each recalled member caught up with the next, and counted as settled again. | They are recalled together. |
| `accept-survivors` did not wait for a serving disk that had missed the roll call. | It waits for the keys that the map does not know of. |
| A removed disk with the highest id, which had seen the floor, was taken for a new one. Sound members were recalled, and a deleted value was back. | A new disk has an id that the rebuild skipped. And a member that has kept notes since before the floor is believed. |

The scenes are `nor_do_they_if_the_true_members_were_given_up_for_the_rebuild`, `nor_if_the_rebuilt_map_has_never_heard_of_those` and `nor_does_one_that_has_seen_the_floor`.

A roll call can last for ever, but it fills no disk with tombstones: no round counts in it, so no member votes and no client deletes anything. That was read, and not staged.

A fourth reader left out each of those rules in turn. No scene missed that members are recalled together; `one_true_member_that_returns_late_is_enough` now does.
If a member that has kept notes since before the floor is not believed, a deleted value comes back in `members_that_have_yet_to_note_a_floor_are_not_recalled_for_a_value_that_was_deleted_below_it`, on 24 seeds of 24.
That scene takes the members' notes away by hand, as a simulated disk notes a floor within moments of joining.

That reader also found that a disk which was added after the rebuild, and then forgotten by hand, made a true member pass for a removed disk, which erased its keys. `forget` now removes no disk while the map may lack members,
so dead disks stay in `status` until the roll call and the acceptance are over. `so_it_is_if_the_operator_tries_to_forget_a_new_disk_before_it_returns` fails without that rule.

A fifth reader found that a member with no note was still believed by any disk that the copy has in the partition. If the member had been stopped halfway, a joining disk or a member that was rolled back erased the last copy.
The key could as well have been deleted, so it is now neither erased nor served: while members may be missing, it is handed over as [disputed](../../crates/recovery/README.md#a-forgotten-floor).
`the_last_copy_is_not_erased_on_the_word_of_a_member_that_was_stopped_halfway` stages both. The cost: after a rebuild from a copy that an earlier release saved, the deleted values on an old disk give errors until they are deleted again.

## What is left

To accept the survivors while the true members are away gives up their keys. That is the second of the [limits](../../docs/promises.md#limits).

A member with no note can still be recalled though it never left, by a disk with a value that was deleted after the copy. That is the [case of a floor that nobody noted](accepting-after-a-forgotten-floor.md#no-disk-has-a-note).
