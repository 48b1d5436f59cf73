# A listing spends its time on the trial of a blocked partition

Kind: errors. Status: open. Found by: the simulator, `cluster --versions always --seed 549822309402116` at 31f50de7.

**How it showed.** With two members away and slow drives, every settled key was served, and the listing was `Unavailable` twice.

**Cause.** After a failed listing, a node's next one first tries the partition that blocked it. The trial and the real pass shared one `quorum_timeout`, and each must have its lone member confirmed. The trial took 184 of the 500 ms. The pass then ran out of time, and so brought on a trial for the next listing.

**An attempt** is commit b35c8589. It was left out, as no scene or tester had run it. A trial that succeeds does not count against the deadline. Such a round may take up to twice `quorum_timeout`. Other listings do the same work as before; nothing was timed.

**Test.** It has no scene. The fix changes the seed's storm, so it was also switched on only for the finale: the seed fails without it, and with it the first listing is served. A guess that the simulated operator cut the power was wrong.
