# After a rebuild from an old map, members that have left a partition say that its lost objects never existed

Kind: wrong answer. Status: open.

**How it showed.** In a scene, on 24 seeds of 24. A partition moves to three other disks, which then go back to images from before the move. The registry is rebuilt from a map that is older than the move too,
as the copies on the disks may be when only [a slow backup](a-slow-backup-lacks-objects.md) is left. Gets of its objects gave 404, and nothing was in doubt.

**Cause.** The rebuilt map seats the first three disks, which have forgotten the partition. Each has a note that it left, but [tells the map](members-that-left-after-the-backup.md) only if the partition has a floor.
One in which nothing was ever deleted has none.

**Tried.** In `FloorNotes::left_since`, a disk with such a note told the map with no floor too, unless the partition was in doubt already. The scene then gave errors on every seed.
But two members that have left then cast a doubt even if the true ones return with everything, as they do under a floor. So
`a_node_that_only_the_disks_know_of_is_waited_for_though_the_operator_does_not_name_it` needed an `accept-survivors` that it does without now. That may be a fair price. The change was left out only for want of time to test it in full.
A disk that left under an earlier release has no note, so that would not help there.

**Test.** `known_issue_members_that_have_left_a_partition_answer_for_its_lost_keys`, in `crates/sim/tests/cluster/slow_backups.rs`. With the registry intact, or with folders that were copied with the images,
`a_partition_that_is_in_no_image_gives_errors_after_a_restore`.
