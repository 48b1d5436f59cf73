# A controller that reaches no peer keeps its lease

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** While the controller reached only the registry, a bucket with a quota of 1 MiB took 93 MiB, and one that had been emptied stayed refused.

**Cause.** Only the controller counts buckets, and the lease asked nothing of it but to reach the registry.

**Fix.** It [resigns](../silence-outlasts-controllers.md#resigning) if most of the peers that report do not answer it, three times in a row. In the same run both quotas then acted after 5 s.

**Where else.** Reading the clocks for the end of a maintenance, relaying changes and asking about doomed disks need peers too. All move with the lease.

**Test.** `a_controller_that_reaches_no_peer_gives_up_its_lease`. `a_controller_does_not_resign_because_its_peers_are_dead` guards the other side.

**Cost.** One small call in 4 s for the whole cluster, and seven more if that is not answered.
