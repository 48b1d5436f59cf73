# A restored disk ends an upload whose only commit has rotted

Kind: lost data. Status: fixed. Found by: not recorded.

**How it showed.** Staged. A completion fails when its commit has reached one member, and that copy rots. Another member is restored with a failed put of the key, offers it, and is destroyed before it has given it.
The upload was gone, and the key had its old value.

**Cause.** A disk that offers a write first finishes the key's claim, and beside damage it goes by the highest version that any one member has. It took the rotten commit for the object, and deleted the upload and its parts.
The repair then made that commit void.

**Fix.** While its upload is open, a completion that finds a damaged version is committed again from its claim (`finish_earlier_claims` in `claim.rs`).

**Test.** `a_restored_disk_does_not_end_an_upload_whose_only_commit_has_rotted`, in `crates/sim/tests/cluster/returning_disks.rs`, fails on every seed without the fix.

**Cost.** One more read and one more commit in that case.

Attacked, by reading: the commit that is made again has a later birth than the damaged one, so a void that was begun for that one gives up. Nothing broke.
