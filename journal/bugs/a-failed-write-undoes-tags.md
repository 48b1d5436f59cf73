# A put or delete that failed comes back with a disk, and undoes tags that were acknowledged later

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** A write failed on one node, which was replaced. Tags were set, and the node returned. The failed write replaced the object and its tags, on 80 keys of 80.

**Cause.** Tags were a register of their own, and left the object's version as it was. A disk that returns drops a failed write only if the members have a later conditional write of the object.

**Fix.** A change of tags is a conditional write of the object, which links its bytes (`coordinator/tags.rs`). If a put or a delete replaces the object while it runs, it is acknowledged
only if that write is of its own epoch or a later one, since an earlier one may be the failed write itself. A former member hands its write over as a claim whenever two members vote,
also if one of them seems to be away, or a first try was lost or found no room. Staged scenes broke the fix in each of those three ways.

A copy onto itself would then have started again after each change of tags, and starved. So it asks only that the key still has the bytes that it read (the same put, size, ETag and
millisecond), and reads the headers and tags that it keeps under its ballot.

**Test.** `crates/sim/tests/cluster/returning_disks.rs`, and `crates/cluster/src/tests/tags.rs`, which also reads tags in the old format. Random runs now copy objects onto themselves, and restore a disk to before and then after its failed writes.

**Cost.** A change of tags takes a confirmed ballot and links the body twice: 16 ms in place of 10, as measured on a prototype. It changes the version, so a long get whose source dies
cannot go on at another member (reasoned). Tags cannot be changed on an object of which no copy is intact.

Attacked: staged. A failed put [could be handed over as a delete](a-failed-put-is-handed-over-as-a-delete.md). And after a read error that passed, it went without a claim and undid tags; now the second try is a claim too
(`a_failed_put_that_a_former_member_can_read_only_at_the_second_try_does_not_undo_later_tags`). The simulator did not check tags that are acknowledged with no write; it now demands that their object is not read again.
