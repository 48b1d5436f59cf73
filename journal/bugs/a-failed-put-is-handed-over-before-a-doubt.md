# A failed put appears once survivors are accepted

Kind: wrong answer. Status: open. Found by: `cluster` seed 509686584729210, at commit 31f50de7.

**How it showed.** In simulation, a put of a version failed, with one copy on a disk that was then declared lost. A conditional put found it absent. The other two members were restored, the lost disk handed over, and an operator accepted the survivors. The failed put could then be read.

**Cause.** A hand-over [disputes a version that a later claim has passed over](../a-failed-put-without-a-quorum.md#disputing-after-any-claim), but not if a doubt was due, as the members may have lost an acknowledged one. It may have failed all the same.

**An attempt that was undone** (in commit 9a827c87). It was disputed then too, counting only claims that are later than all that the disk has of the name. The first two scenes below passed.
But on `cluster` seed 532031831335823 a restored member disputed a version, gave it to one other disk, and dropped its own copy, which the oracle of last copies refused. No object was lost in that run.
Left to try: have such a member keep its copy. By reading, claims go on during a doubt without a look at older versions, so only those from before it could count there.

**Test.** `known_issue_a_failed_put_over_a_conditional_one_is_disputed_if_a_doubt_is_due`, `known_issue_a_failed_put_whose_retry_has_been_erased_is_disputed_if_a_doubt_is_due` and `known_issue_a_failed_put_that_is_handed_over_in_a_doubt_covers_a_conditional_one`.
