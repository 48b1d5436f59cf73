# The oracle wants a lapsed version kept, if it was acknowledged

Found by `cluster` seed 483977416851971 at d3cd18b6. **Fixed, in the oracle.**

**The run.** A put of a new version was acknowledged. The machines were then restored and a disk declared lost, so at 2.2 s no copy and no record was left, which is the first limit.
A restore brought it back on one disk. A claim on its name committed at 4.7 s without it, and at 6.8 s that disk dropped it as a failed put. The oracle called that the loss of a last copy.

**Cause.** For a claim on the same register, `had_lapsed_when_passed_over` already lets a write go that a limit had cost before the claim, acknowledged or not: it could come back only by undoing that claim.
For a claim on another version of the name, the same clause stood behind the condition that nobody had been told of the put.

**Fix.** That condition now belongs only to puts that failed (`was_passed_over_by_name`). The lapse must still come before any member had the claim.

**Checked** by a reader who had not written it. The change was right for that run, but too wide: the lapse is sought from the put's first flush, and nothing ended it.
So a version that came back onto every member, and was read there, could still be erased after any later claim. It now binds again, as it does in the history of a register (`binds_again`).

**Should Cairn dispute it instead?** No. The disk sees a write that only it has, two voters with no marks that lack it, and a later claim. Every put that fails on its way to a second disk looks the same after a roll-back or a move.
To dispute those would make keys and listings fail until an operator acts, after one fault, for the sake of a write that takes the silent loss of all its copies. Where votes or marks leave a doubt, Cairn does dispute (`seems_passed_over`).

**Tests.** `a_version_that_was_lost_unrecorded_is_dropped_if_it_comes_back_after_a_claim`, `but_to_drop_one_that_came_back_and_was_read_before_the_claim_is_caught`.
