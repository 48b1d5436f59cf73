# A restored disk never catches up, as a key that it must hand over waits for it

Kind: hang or crash. Status: fixed. Found by: whoever attacked the fix for failed puts that a second restore brings back.

**How it showed.** In staged attacks on [an unreleased fix](a-second-restore-brings-a-failed-put-back.md). The partition stayed with two copies.

**Cause.** A restored disk shows nothing until it has offered, as a claim, each write that the others lack. Two steps of that needed an answer from every member, and so from the disk itself:
the search for the commit of an expired claim, and the read of a key on which another member has a failed put that has rotted.

**Fix.** The search does without the disk that is handing over, as nobody can have read from that. If a voter has the key damaged, the disk goes by what the voters say under its ballot, with no read repair.

**Test.** `a_restored_disk_with_the_commit_of_an_expired_claim_does_not_wait_for_itself` and `a_restored_disk_does_not_wait_for_a_key_that_waits_for_it`, in `crates/sim/tests/cluster/returning_disks.rs`. Neither step is in the model.

**Cost.** Two more calls for each such write.

Attacked: two more waits were staged, each without end on all 24 seeds, and mended.

- The damaged key also had an unfinished claim. Every read of the key under that ballot now goes by what the voters say. `a_restored_disk_does_not_wait_for_a_claim_that_waits_for_it`.
- On some seeds of that scene the wait still had no end, and the scene was given a longer lease. A second reader took that back, as the fault was Cairn's. The disk sent the body and then queued for its turn, behind members whose repairs
  were waiting for this very disk. If that took longer than the lease, the body was gone, on every try. It now renews the lease until the claim is made, at one call to each member every 15 s. A member of an earlier release refuses that call, and is as before.
  The defaults, with 5 s for a turn and 60 s for a lease, make this hard to reach. Two disks with the same write also made each other's body expire, on 18 seeds of 24, and with this mend do not: `two_disks_that_hand_over_one_key_do_not_make_each_others_bodies_expire`.
- A member and a joiner were both restored with a failed put, so the next three had no quorum. The planner now cancels such a move, and what the joiner had copied is thrown away. `a_restored_member_and_a_restored_joiner_do_not_wait_for_each_other`.
