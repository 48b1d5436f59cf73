# A failed put appears once survivors are accepted

Kind: wrong answer. Status: fixed. Found by: `cluster` seed 509686584729210, at commit 31f50de7.

**How it showed.** In simulation, a put of a version failed, with one copy on a disk that was then declared lost. A conditional put found it absent. The other two members were restored, the lost disk handed over, and an operator accepted the survivors. The failed put could then be read.

**Cause.** A hand-over [disputes a version that a later claim has passed over](../a-failed-put-without-a-quorum.md#disputing-after-any-claim), but not if a doubt was due, as the members may have lost an acknowledged one. It may have failed all the same.

**An attempt that was undone** (in commit 9a827c87). It was disputed then too, counting only claims that are later than all that the disk has of the name. The first two scenes below passed.
But on `cluster` seed 532031831335823 a restored member disputed a version, gave it to one other disk, and dropped its own copy, which the oracle of last copies refused. No object was lost in that run.

**Fix.** The attempt was made again, with these changes ([why](../a-failed-put-without-a-quorum.md#in-a-doubt-and-after-a-rebuild)):

- A restored member keeps its copy. In a doubt it gives the others a disputed one before it shows. While the doubt is only due, the rounds dispute it in place.
- Claims from during the doubt count too. A delete by id may have replaced the one from before it.
- Members that are still vetting their own writes are asked too.

**Where else.** A bucket with no versions had the same bug in a doubt, where a hand-over passed over a later conditional write. That write now wins there too, unless it was born in the doubt and the put before it.

**Test.** `a_failed_put_over_a_conditional_one_is_disputed_if_a_doubt_is_due`, `a_failed_put_whose_retry_has_been_erased_is_disputed_if_a_doubt_is_due` and `a_failed_put_that_is_handed_over_in_a_doubt_is_disputed` were expected failures.
`the_failed_put_of_a_restored_survivor_is_disputed` and the two scenes with no versions are new.

**Cost.** Nothing on a request's path. An acknowledged version that only one disk has is disputed too, if that disk missed a later claim on its name. Its hand-over waits for every member that is not given up.
