# Two checks that had been made stricter failed sound runs

Kind: the checks. Status: fixed. Found by: seeds of `lifecycle` and `forks`.

**A disk that cannot read its timeline diverges after a rebuild**, and the oracle allows that only if its own drive has lost a leaf of the index. It looked only at the states that a fault had just brought about.
In `lifecycle` seed 132, a tenth of the drive's reads failed at that moment, which leaves no trace. In `forks` seed 473722292234514, the leaf was lost only in a later state of the rotten drive. Our first guess, that only the running store had lost it, was wrong. Both now count, for that drive alone, and failed reads only around the divergence.
To the node, such reads are a damaged index. It could open the store again before it rules, which was not built.

**A version must expire unless the one above it is dated ahead.** In `lifecycle` seed 328622553782307, a wrong clock had dated the version itself three minutes ahead, and its days count from the later of the two dates. Either now excuses that one version.

The seeds are those of commit e98f8915. Both checks are still stricter than they were in 0.2.0, where any drive's leaf excused every disk, and one date excused a whole name.

A second reader found the first check too wide. Failed reads now excuse only the divergence of that drive's own disk, and a lost leaf counts only after a fault has changed the drive.
That reader holds that a disk which stays closed after passing read errors falls short of P6, so that the old check was right.

**The reader was right, and the excuse is gone.** P6 says that the cluster heals with no operator, and the excuse let one replace a healthy drive. But Cairn does not need it. A store gives a leaf up only after eight reads in a row have failed, each beside a control read, which at a tenth is once in 10^8.
With the excuse removed, 700 runs of `restores` were made in which every rot was such a spell, and twenty times as frequent: 3,554 spells and 563 rebuilds, and no disk lacked its timeline. `reads_that_fail_now_and_then_make_no_disk_diverge_after_a_rebuild` has none in 144 openings.
Seed 132 cannot be replayed, as its commit is not in this history. So its cause is not known, and if it comes again a run will fail.
