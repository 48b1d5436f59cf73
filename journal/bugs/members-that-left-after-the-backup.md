# A rebuild from old folders erases a partition whose members have all been replaced since

Kind: lost data. Status: fixed.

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

`members_that_have_since_forgotten_a_partition_do_not_have_its_keys_dropped` and `nor_do_those_that_forgot_it_under_an_earlier_release`. Each fails on 24 seeds of 24 without its rule.

## Cost

One flush for each pass that forgets partitions. A partition with two such members is in doubt until `accept-survivors`. After such a rebuild, a disk with no notes may read its whole index before it opens.

Under a floor from before a rebuild, each key that a disk drops on a member's word costs one more call, with a new message (`IsSettled`). No tombstone is dropped during a roll call. Nothing was timed.

A member with no note may be recalled though it never left. If that befalls two, the partition is in doubt; if all three, its floor falls, and `accept-survivors` serves what the other disk had.
That takes a rebuild within five minutes of the upgrade, and a disk with keys that the rebuilt map cannot account for. To believe those members could erase the partition, which is worse.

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

Members that an earlier release stopped halfway are found out only by a disk that answers the roll call. One whose node is given up for the rebuild, and returns later, believes them.
