# After a restore, the log tells the operator to delete objects that are current

Kind: lost data. Status: fixed. Found by: a tester.

**How it showed.** 200 keys were deleted and put again while the nodes were backed up one at a time. After the restore all were served with their newest value, but the log said of up to 111 that each "was probably deleted; delete or put it again", and the guide said to do so. An upload that was completed during the backup got the same line, with its object's name among escaped bytes. Cairn's answers were right, but an operator who obeyed would have destroyed those objects.

**Cause.** A disk logs when it disputes its own copy. It cannot know that another disk has a later write, which ends the dispute. Nor did the line say what kind of record it meant.

**Fix.** Every such line comes from `dispute_notice`. It names the bucket, the key and any upload's id, and the read that shows whether anything is to be done. [The guide](../../docs/operation.md) says the same, and now covers uploads.

A listing of uploads that reaches a disputed one still answers `PossiblyStale` after `accept-survivors`, as a listing of objects does: to show the upload or to leave it out could each be wrong. Aborting the upload ends that.

**Tests.** `the_log_does_not_condemn_an_object_of_which_only_an_old_copy_is_disputed` and `the_log_names_a_disputed_upload_and_to_obey_it_keeps_the_object`, in `crates/cluster/src/tests/disputes.rs`.

**Cost.** A script that looks for the old words must be changed.

A second tester found that the new line escaped combining marks, so that a Thai name could not be copied from it (`the_log_has_a_name_as_it_is_written_but_for_line_breaks`).
