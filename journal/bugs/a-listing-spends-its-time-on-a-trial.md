# A listing spends its time on the trial of a blocked partition

Kind: errors. Status: fixed. Found by: the simulator, `cluster --versions always --seed 549822309402116` at 31f50de7.

**How it showed.** With two members away and slow drives, every settled key was served, and the listing was `Unavailable` twice.

**Cause.** After a failed listing, a node's next one first tries the partition that blocked it. The trial and the real pass shared one `quorum_timeout`, and each must have its lone member confirmed. The trial took 184 of the 500 ms. The pass then ran out of time, and so brought on a trial for the next listing.

**Fix.** A trial that succeeds does not count against the deadline of the pass. Such a round may take up to twice `quorum_timeout`. Other listings do the same work as before; nothing was timed.
A guess that the simulated operator cut the power was wrong.

**Test.** `the_trial_of_a_blocked_partition_leaves_the_listing_its_time` fails without it. The seed's commit is not in this history, so it was not replayed.
