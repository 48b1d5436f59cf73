# An upload ends with no object if every copy of its failed completion's claim rots

Kind: lost data. Status: fixed.

**How it showed.** Staged. A completion gets 503 after its claim was stored. The claim rots on every member that has it before anybody finishes it. The repeat finds no upload, and there is no object.

**Cause.** The claim's version and metadata are lost, so nobody can finish it. Only its upload's id was in the index. Whoever found it could not tell whether the object had been written and replaced, and ended the upload.

**Fix.** The claim's entry in the index also has a 32-bit fingerprint of the version that the key held (`Ending` in `claim.rs`). If the key still holds that when all members have been asked, the completion has not happened, and the upload keeps its parts.
Its commit may lie on a disk that is away, under a version that nobody knows. So the key's value is written again as a conditional write, and that disk then drops the commit as it would a failed put.

If the key has changed, the upload ends as before. That is what a client sees of a completion whose object was replaced at once. With an intact claim it would have won over a put that began earlier.

**Test.** `an_upload_is_kept_though_every_copy_of_its_failed_completions_claim_rots`, in `crates/cluster/src/tests/multipart.rs`; the test after it guards the other side.
`an_upload_whose_claim_has_rotted_is_not_both_aborted_and_completed`, in `crates/sim/tests/cluster/returning_disks.rs`, fails on every seed without the rewrite. The model has no damage.

**Cost.** A completion reads its key once more, while it lists its parts; not timed. No format changes, but a claim that an earlier release wrote has no fingerprint, and still ends its upload if it rots.
In a doubt, the key's uploads answer `PossiblyStale` until the survivors are accepted. By reading, the commit on the absent disk can still take effect after an abort, if the key's value has rotted everywhere too, or if a put from before the completion lands after the rewrite.
