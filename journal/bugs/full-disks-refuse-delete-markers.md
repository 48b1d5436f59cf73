# Full disks refuse most deletes in a versioned bucket

Kind: errors. Status: partly fixed. Found by: the review of commit fa590a3d.

**How it showed.** On full disks, 2,600 of 3,000 deletes of existing objects got 507. Without versioning none did.

**Cause.** Each adds a marker and frees nothing, so `require_room_to_delete` gives it only the room of a delete of an absent key.

**Fix.** Each object of a bucket with versions counts as using the room of one marker too, for puts, for moves and in `status`. Markers, rounds and repairs may use that room. The digests keep the sum, and a disk reads it once a second.
A larger share of the headroom would not do: those 3,000 markers take more than all of it.

At most a tenth of a disk is kept, or enabling versioning could stop puts at 85% full. That covers objects that average 10 KB, with keys of 100 bytes.
Markers beyond that, those of absent keys, and those of a bucket whose disks were full before versioning began, still end in 507. No disk has room for any number of them.

**Test.** `full_disks_refuse_no_delete_in_a_versioned_bucket`. It waits two reports before it fills the disks, and `fill` goes by what a disk reports, as it would else take the room that no put can.
In `disks_that_puts_have_just_filled_refuse_no_delete`, clients alone fill them, with no wait.

**Cost.** About 1 KB of capacity for each such object, which is 0.3% at 300 KB. Puts and rebuilds stop that much sooner. Saved digests have a new format, so each disk reads its index once after the upgrade. Each write updates one more sum, which was not timed.

**After a restart,** a tester of the fix found that puts took the markers' room before the objects had been counted. Until then a disk now keeps [the most that they could need](a-restart-refuses-puts-for-markers.md), if any bucket has versions: `nor_do_they_if_puts_came_just_after_a_restart`.

## What is left

Markers that need over a tenth of a disk are refused: `known_issue_full_disks_refuse_markers_that_need_over_a_tenth_of_them`. To keep more would refuse puts at 85% full as soon as versioning is enabled.
