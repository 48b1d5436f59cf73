# `put-back` undoes the kept side's deletes and undeletes

Kind: lost data. Status: fixed, but for two cases. Found by: a tester of the operator's procedures.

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

## What is left

If the diverged side wrote a key that the kept side emptied, its value is put back, as the key looks like a new one. So is what an earlier run wrote and a client then deleted.
The tombstone may be gone by then, and nothing else records the delete. `known_issue_put_back_fills_a_deleted_key_that_the_diverged_side_wrote` shows it.

Deletes of the diverged side whose tombstones it had swept are not named. `known_issue_put_back_does_not_name_a_delete_whose_tombstone_is_gone` shows that, on an export from which it removes the tombstone.
