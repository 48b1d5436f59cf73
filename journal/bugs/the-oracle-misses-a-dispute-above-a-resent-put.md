# The oracle misses why a failed put is disputed above one that was sent again

Kind: the oracle's. Status: fixed. Found by: `cluster` seed 536865447964586, at commit bdcc05f9.

**The run.** Two writes of a null version overlapped. The higher reached one disk and failed. The lower was sent again, and born anew. After `rebuild-registry` the failed one was disputed.

**Why that is right.** A claim may have come between the two births, found the failed put absent, and been replaced by the other. The disks would hold the same, and to serve the failed put would then be a wrong answer.
The oracle took a later write of the null version for the sign of a claim too, but only against other versions.

**Fix.** It now does so against a higher put of the null version itself. That excuses only the error, and only for a put that has failed or that a drive has lost.

**Test.** `after_a_rebuild_a_failed_put_of_the_null_version_is_disputed_above_one_that_was_sent_again`
