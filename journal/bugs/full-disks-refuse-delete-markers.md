# Full disks refuse most deletes in a versioned bucket

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** On full disks, 2,600 of 3,000 deletes of existing objects got 507. Without versioning none did.

**Cause.** Each adds a marker and frees nothing, so `require_room_to_delete` gives it only the room of a delete of an absent key.

**Fix.** None was tried.

**Test.** `known_issue_full_disks_refuse_deletes_in_a_versioned_bucket`.
