# After a split, one replica alone serves none of its settled keys

Kind: hang or crash. Status: fixed. Found by: CI, on `cluster` seed 441809661911281 of commit 7bd63bcb.

**How it showed.** The partitions split, a move began, and two nodes went out of reach. A key that had long been settled got `Unavailable` three times. The first guess, that the oracle should not ask during a move, was wrong: the promise makes no such exception.

**Cause.** What a disk knows to be committed lies in its table of digests. A split makes that table anew, and began it with every entry unsettled. Only the peers could settle them again.

**Fix.** The old table follows the store until the new one is ready, and passes on what was unsettled in the step in which they change places.

**Elsewhere.** Nothing is passed on across a rebuild of the registry, or if the request that began the new table is given up. A disk that restarts just after a split, before it has saved what is settled, must still ask its peers.

**Test.** `a_split_leaves_settled_what_was_settled_and_nothing_else`.

**Cost.** Two tables are kept up while the index is read after a split.
