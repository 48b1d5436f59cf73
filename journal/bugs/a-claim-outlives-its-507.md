# A conditional write or a change of tags that got 507 is carried out minutes later

Kind: wrong answer. Status: fixed. Found by: reading, and then staged.

**How it showed.** Two members were full, and the coordinator had not heard. A conditional put got 507, its claim held room on the third member, and the sweep then stored the object on the full disks. So it did with a change of tags, when one member was full and another away.
A 507 [may take effect](../../docs/s3.md#errors), so no promise was broken, but hardly a client expects it.

**Cause.** A claim that members refused was withdrawn if it was too large, but not if they were full.

**Fix.** It is withdrawn then too, if it is under its first ballot and has not been confirmed (`propose` in `coordinator/claim.rs`).
A 507 may still take effect: if the claim was chosen before room ran out, if a rival has read it, or if the withdrawal fails.

**Test.** In `crates/cluster/src/tests/full_disks.rs`: `a_conditional_put_that_members_refuse_for_lack_of_room_leaves_no_claim` and `a_change_of_tags_that_is_refused_for_lack_of_room_is_not_applied_by_the_sweep`.

**Cost.** Such a refusal takes one more write and one more round trip, and leaves a tombstone on each member until the next seal.
