# A bucket that comes back with an unfinished claim cannot be emptied

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** `cairn-sim restores --seed 507134636529174` stuck. A restore brought back a removed bucket, with a delete by id that was claimed and not yet written. Every delete by id of that name then gave `PossiblyStale`, also after the operator had accepted the survivors.

**Cause.** A claim from before a rebuild is not finished until the doubt of its key has been accepted. That doubt was read from the route, which also has the doubt of a bucket that has come back. That one never ends.

**Fix.** Only the partition's doubt is waited for (`coordinator/claim/earlier.rs`). What the claim writes can mislead nobody, as such a bucket is read only as possibly stale.

**Where else it was sought.** The delete by id itself, and the check that a bucket is empty, already tell the two doubts apart.

**Test.** `a_bucket_that_comes_back_with_a_half_done_delete_can_be_emptied_after_a_rebuild`, in `crates/sim/tests/cluster/recovery/backups.rs`, which sticks without the fix. The seed is in `restores_that_once_failed_pass`.

**Cost.** None.
