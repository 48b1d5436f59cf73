# An upload ends with no object if every copy of its failed completion's claim rots

Kind: lost data. Status: partly fixed.

**How it showed.** Staged. A completion gets 503 after its claim was stored. The claim rots on every member that has it before anybody finishes it. The repeat finds no upload, and there is no object.

**Cause.** The claim's version and metadata are lost, so nobody can finish it. Only its upload's id was in the index. Whoever found it could not tell whether the object had been written and replaced, and ended the upload.

**Fix.** The claim's entry in the index also says what the key can hold while the completion has not happened (`Replaced` in `claim.rs`): any version below its own, or, if it has a condition, the one version that it checked.
If the key holds that when all members have been asked, the upload keeps its parts.
Its commit may lie on a disk that is away. So the key's value is written again as a conditional write, and that disk then drops the commit as it would a failed put.
If the key holds anything else, the completion has been written or overtaken, and the upload ends.

**Test.** `an_upload_is_kept_though_every_copy_of_its_failed_completions_claim_rots`, in `crates/cluster/src/tests/multipart.rs`; the test after it guards the other side.
`an_upload_whose_claim_has_rotted_is_not_both_aborted_and_completed`, in `crates/sim/tests/cluster/returning_disks.rs`, fails on every seed without the rewrite. The model has no damage.

**Cost.** No format changes. A completion with no condition takes a new ballot if the epoch changes before it has its version. In a doubt, the key's uploads answer `PossiblyStale` until the survivors are accepted.

Attacked: three faults were staged and mended. Their tests follow those above in `multipart.rs`.

- The first fix noted only what a read of the key had found. A put that began before the completion and landed after that read still ended the upload.
- Over a disputed value the rewrite was refused for good, and with it every part, completion and abort.
- An earlier release's claim has no note. Its upload is now kept if the key has no entry.

## What is left

Each needs the claim to rot on every member before the sweep finishes it, which is within ten minutes.

**An earlier release's claim, on a key that has a value or a tombstone, still ends its upload.** The index is the same whether the completion never happened or was written and replaced.
Keeping the upload would let a repeat bring back a replaced object. `known_issue_an_upload_over_an_object_is_lost_if_an_earlier_releases_claim_rots`.

**An aborted upload can still become the object**, if its commit reached only a disk that was then replaced, and that disk returns before the floor has passed it. The rewrite must also be missing, in one of two ways.

- The key's value has rotted on every member too, so it cannot be written again. `known_issue_an_aborted_upload_is_completed_if_its_claim_and_the_old_value_have_rotted`.
- A put that began before the completion lands after the rewrite. `known_issue_an_aborted_upload_is_completed_if_its_claim_has_rotted_and_an_earlier_put_is_late`.

Three fixes were weighed, and none was built. A rewrite above the completion's version would swallow that late put, which is acknowledged.
Dropping every completion that the members lack would lose one that only a backup still has.
Refusing the abort until the floor has passed the completion should work. It needs a lasting mark on the upload, and refuses aborts and parts for minutes.
