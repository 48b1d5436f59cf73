# A restored backup cannot be listed, and a disputed version under a lock cannot be settled

Kind: lasting errors. Status: partly fixed. Found by: the review of commit fa590a3d.

## How it showed

Each object that was deleted between two images of a backup was disputed after the restore. Listings failed for good, and `status` named no cause. The only remedy for a version was to delete it, which a lock forbids.

## Cause

The disks' copies of the map were up to ten minutes old, so the rebuilt map lacked the floors that the later images had settled. Nothing counted disputes, and nothing but a delete ended that of a version.

## Fix

A node that stops renews the copy on its disks. The last image of a backup by the guide then has those floors, and the deletes hold with no dispute.
Where disputes remain, `status` counts them, `cairn admin disputes` lists them, and `settle-disputes` keeps or deletes them. [The design](../what-a-backup-brings-back.md).

## Where else it was sought

Disputed uploads block no listing and can be aborted, so they are still only in the log. Disputed claims need nothing.

## Test

`a_backup_that_is_taken_under_deletes_comes_back_whole_with_nothing_else_left` and `so_do_snapshots_of_running_nodes_once_their_disputes_are_settled` (`cairn/tests/operation/backup.rs`).

## Cost

One write of the map to each disk at a stop, for at most 3 s. The saved digests have a new format, so each disk reads its index once after the upgrade. Each write tests one more bit, which was not timed, and makes no further call.

## What is left

With five nodes, a tester of backups followed the guide under 600 deletes, and got 142 to 164 disputes in each of four runs. All had been deleted, and `settle-disputes delete` ended them.
The registry is rebuilt from the last image's map. Where that image is of a member, the member is current and its floor stands. Where it is not, all three members can be older than the map.
The floor then falls, and a value that only the earliest image has is disputed. Two scenes differ only in whether a fourth node is imaged first or last:
`a_delete_during_a_backup_holds_if_the_last_image_is_of_one_of_its_members` and `known_issue_a_delete_during_a_backup_is_disputed_if_the_last_image_is_of_another_node`.

No fix was built. It would drop a value on the word of a disk's own note of a floor, which holds only within one history (`cluster/src/recovery/floor_notes.rs`).
Compare two runs. In one, A is imaged with an object, which is deleted, and B and C are imaged after the floor has passed it. In the other there is no delete: the floor rises, and B and C are imaged. All three then go back with their memory, and acknowledge
the put under their old map, and A is imaged. The images are the same, and in the second A has the last copy of an acknowledged put. Nobody else has checked this argument.
