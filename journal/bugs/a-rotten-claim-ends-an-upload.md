# An upload ends with no object if every copy of its failed completion's claim rots

Kind: lost data. Status: partly fixed. Found by: whoever attacked the fix for completions that destroy their upload.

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

## An aborted upload became the object

**How it showed.** Staged. The commit reached only a disk that was then replaced or rolled back, and came back after the abort, before the floor had passed it.

**Cause.** The rewrite was missing. Either the key's value had rotted on every member too, or a put that began before the completion landed on top of the rewrite.

**Fix.** Whoever keeps the upload first writes a *veto* (`Veto` in `claim.rs`): a tombstone under its ballot, for an upload that never was, whose id is made from the claim's note.
A returning disk works out that id from its commit's version, and drops the commit if the members lack it and have a veto from its epoch or a later one. A repeat is born after that epoch.
The tombstone goes as any other does, when the floor has passed it and so the commit. In a doubt no veto is obeyed.

Three other fixes were weighed. A rewrite above the completion's version would swallow the late put, which is acknowledged. Dropping every completion that the members lack would lose one that only a backup still has.
Refusing the abort until the floor has passed would refuse aborts and parts for minutes.

**Test.** The four tests of `returning_disks.rs` whose names begin with `an_aborted_upload`. Each fails without the veto.
The oracle has a new excuse for that drop, `was_vetoed` in `last_copy.rs`, and `a_veto_does_not_excuse_the_loss_of_a_commit_that_has_been_read` plants a loss beside it.

**Cost.** One tombstone for each rotten claim. A disk that hands over a multipart object which the members lack makes up to two more reads and two more calls to each member.
An earlier release keeps the tombstone, but does not obey it.

Attacked: the veto spares a repeat that has the same version (`a_veto_does_not_drop_the_repeat_of_its_completion`). Three more faults were staged and mended.

- A member could not read the commit during the abort, and later could. Members obey no veto, so the aborted upload became the object.
  Such an upload is now disputed, as below (`an_aborted_upload_is_not_completed_by_a_member_that_could_not_read_its_commit`).
- A restored member waited for its own word on the claim, and never came back into service. It now goes by the other members' copies.
  Nor does it take an unreadable commit for the object; it disputes the upload (`a_restored_disk_does_not_end_an_upload_whose_claim_has_rotted_too`).
- If the key's value had rotted too, the claim was not replaced, and a repeat ended one epoch after another until it got `SlowDown`
  (`a_completion_can_be_repeated_at_once_though_its_claim_and_the_old_value_have_rotted`).

## An earlier release's claim ended its upload

**Cause.** Such a claim has no note. If the key had a value or a tombstone, the completion was taken to have happened: the parts were deleted, and the repeat got `NoSuchUpload`.

**Fix.** The upload ends only if the key's write is of a later epoch than the claim. Otherwise its record is marked as *disputed*. It keeps its parts, and parts and completions get `503 PossiblyStale`.
An abort frees it and gets 503 too, as does its expiry. Other writes of the key go on.

**Test.** `an_upload_that_may_have_been_completed_keeps_its_parts_and_replaces_nothing` in `multipart.rs`, and the test after it.

**Cost.** The repeat gets 503 even if the completion had happened. Until the upload is aborted or expires, so does a listing of uploads that reaches it. The log names it.

Attacked: a disputed upload shows in a possibly stale listing, expires, and does not keep its bucket (`a_disputed_upload_can_be_found_and_keeps_no_bucket`, `a_disputed_upload_expires`). The error's text now speaks of it.
But a client repeats an abort that got 503, and was told `NoSuchUpload` while a member's unreadable commit could still become the object.
The abort now fails until that commit has taken effect or been made void, and so needs all three members.

## A disputed upload became the object after its abort

**How it showed.** Staged. The one member with the commit cannot read it, so the upload is disputed. That member is replaced, the abort ends with `NoSuchUpload`, and a get shows the old value.
Then the disk returns, can read the commit, and hands it over.

**Cause.** A disputed upload had no veto. Its abort took no turn among the key's claims either, so a hand-over that had begun could end after it.

**Fix.** The disputed record keeps the veto's id, and the abort casts the veto (`settle_disputed_upload` in `claim.rs`). It then ends the upload by a claim, as any abort does.
The veto is not cast with the dispute, as the commit may still turn up and be read. If it has, it is what the key holds. So the veto's version names that, and the veto spares it.

**Test.** In `returning_disks.rs`, the two whose names begin with `a_disputed_upload_is_not_completed`. Both fail without the fix. `the_abort_of_a_disputed_upload_does_not_drop_an_object_that_has_been_shown` guards the other side.
For an earlier release's claim, `the_abort_of_an_earlier_releases_disputed_upload_vetoes_its_commit_but_not_the_object` in `multipart.rs`.

**Cost.** A claim and a tombstone for each such abort. While the key is in doubt the abort gets `PossiblyStale`. No format changes: the id takes the place of the record's ETag, which was zero.
An earlier release's claim does not say which commit is its own, so its veto holds against every earlier completion of that key which the members lack, but for the key's object.

Attacked: it broke for a conditional completion that follows a conditional delete of an old object, on 24 seeds of 24. Its claim names the tombstone, but its version steps from the floor, so the returning disk looked for the veto under another id.
A conditional completion that was not to replace the key's object now gets the wider veto too. The test is `a_disputed_upload_over_a_deleted_object_is_not_completed_after_its_abort`.

Attacked, by a scene: an abort stalls, the commit is handed over and shown, and the late veto does not name it. It held: a commit that is handed over by a claim is born anew, in a later epoch than the veto's.
`a_disputed_upload_is_not_completed_by_a_hand_over_that_its_abort_overtakes` now checks that. By reading, the wider veto held too: it reaches only commits of that key which the members lacked while all three answered and there was no doubt.

## What is left

**A disputed upload cannot be completed**, so the client must send it again: `known_issue_an_upload_over_an_object_cannot_go_on_if_an_earlier_releases_claim_rots`.
It needs the claim to rot on every member before the sweep finishes it, which is within ten minutes.

For an earlier release's claim no rule can do better. These two histories leave the same entries on every disk:

1. A put is acknowledged. Then a completion fails before its commit.
2. A completion is committed and read. Then the same put is acknowledged. The ballot is above the put's counter all the same, as it had to outbid a clock that is ahead.

In the first a repeat can succeed only by writing the object. In the second it must not, as that would undo a later put. Only an error is right in both.
Comparing the put with the ballot would make the answer depend on clocks. Adding the note when this release first reads the claim gains nothing: whoever can read a claim finishes it.

An upload whose commit is unreadable could go on once that commit has been made void. That takes four damaged blocks, and was not built.
An earlier release's completion of no bytes looks like an abort, and still ends its upload.
