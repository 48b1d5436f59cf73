# `put-back` undoes the kept side's deletes and undeletes

Kind: lost data. Status: fixed. Found by: a tester of the operator's procedures.

**How it showed.** The kept side deleted objects, and removed the delete markers of others. The diverged side touched none. `put-back`, with no flag, brought the objects and the markers back, and named no key.
A lifecycle rule then destroyed the versions under those markers. Keys that only the kept side had overwritten were named as conflicts, with advice that would have destroyed the newer value.

**Cause.** Every line that the cluster lacked was taken for a write of the diverged side. Most of an export is from before the split.

**Fix.** An export has the disk's timeline and each version's last write, and a node [finds where the histories parted](../putting-an-export-back.md#whose-write-a-line-is).
A missing version that the cluster may have had takes `--disputed`, and such a marker covers an object only with `--overwrite` too. What the cluster has replaced is skipped.

**Where else it was sought.** The same held for an export of a disk that never diverged, and for tags and locks that the cluster had changed. The disk's own deletes were not exported, so the runbook's step that repeats them had no source.
They are now in `absent.jsonl`, and `put-back` names those that the cluster lacks.

**Test.** `put_back_writes_what_the_diverged_side_added_and_undoes_nothing_of_the_kept_side`, `an_export_is_put_back_over_no_object_that_was_undeleted`, and `a_write_is_apart_only_if_no_admitted_disk_can_have_had_it`.
`an_export_is_put_back_over_no_later_write_and_tells_what_it_left_unfinished` expected a version that was deleted by id to return unasked. It now expects that only with `--disputed`.

**Cost.** What the cluster has lost takes `--disputed` too. One more call for each run, and one for each key that has only a tombstone.

## Keys that the kept side emptied

If the diverged side wrote a key that the kept side emptied, its value was still put back, as the key looks like a new one. So was what an earlier run wrote and a client then deleted.
The tombstone may be gone by then, and nothing else records the delete. So in the bucket that was exported, an empty key is now named and left, unless `--fill` or `--disputed` is given.

The test is `put_back_does_not_fill_a_deleted_key_that_the_diverged_side_wrote_unasked`. The cost is that keys which are really new take that flag too, and the first test above now demands that.

## Versions that an earlier run wrote

A tester of that fix found that it covered only empty keys. A run wrote a version over a shared one, a client deleted it by id, and a second run with no flag made it current again and named nothing.
Nothing records what a run has written, so the second sees what the first saw. That version now takes `--fill` too, or `--overwrite`. So with no flag nothing is written to the bucket that was exported.

The test is `a_second_put_back_does_not_revive_a_deleted_version_unasked`. A second run with a flag, or into another bucket, still writes such a version again, as the manual says.

## What is left

Deletes of the diverged side whose tombstones it had swept are not named. `known_issue_put_back_does_not_name_a_delete_whose_tombstone_is_gone` shows that, on an export from which it removes the tombstone.

Each way to close the two gaps was held against the code, and none was built, as each needs a new format or request.

| Gap | Way | What it lacks |
|---|---|---|
| A swept delete | Name the cluster's shared keys that the export lacks | An export does not say which partitions the disk held in full, so every key that it never had would be named as deleted. `put-back` can also only ask a node about a key that it names. |
| A second run with a flag | Note each run in the export, or in the cluster | A new file or record, written before each put. The export may be read-only. |
| | Look for the cluster's tombstone | A version that is put back gets a new id, which nothing ties to its line. And tombstones are swept. |

With today's records the second gap cannot be closed. In one run nothing was put back. In the other a version was put back and deleted by id, and its tombstone was swept.
The export and the key's versions are the same, and `--fill` must write in the first.

## How it was closed

`put-back` now [writes only into a new bucket](../putting-back-into-a-new-bucket.md), and the export has the disk's floors. That replaces the fixes above, and closes both gaps. The tests are `put_back_names_a_delete_whose_tombstone_is_gone` and `a_second_put_back_writes_nothing_again_that_a_client_has_deleted`.
