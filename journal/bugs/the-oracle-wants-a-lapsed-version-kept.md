# The oracle wants a lapsed version kept, if it was acknowledged

Found by `cluster` seed 483977416851971 at d3cd18b6. **Fixed, in the oracle.**

**The run.** A put of a new version was acknowledged. The machines were then restored and a disk declared lost, so at 2.2 s no copy and no record was left, which is the first limit.
A restore brought it back on one disk. A claim on its name committed at 4.7 s without it, and at 6.8 s that disk dropped it as a failed put. The oracle called that the loss of a last copy.

**Cause.** For a claim on the same register, `had_lapsed_when_passed_over` already lets a write go that a limit had cost before the claim, acknowledged or not: it could come back only by undoing that claim.
For a claim on another version of the name, the same clause stood behind the condition that nobody had been told of the put.

**Fix.** That condition now belongs only to puts that failed (`was_passed_over_by_name`). The lapse must still come before any member had the claim.

**Checked.** A second reader compared the two rules and the faults of the trace. It widens an excuse, and has no scene of its own.
To dispute such a version would keep more than to drop it. That was not tried.
