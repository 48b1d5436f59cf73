# A node crashes if a disk is removed while a read waits

Kind: crash. Status: fixed. Found by: `cluster` seed 497934455602889, with `--versions always`, at commit 31f50de7.

**How it showed.** In simulation, a node panicked with "a disk is removed only once nothing names it".

**Cause.** A read during a move asks the members that have answered whether their version is committed. It took them from its route, and looked them up in the node's latest map, which no longer had one of them.

**Fix.** `are_committed` takes a disk that its map lacks for one that does not answer. The coordinator's other look-ups of a disk take it from the same map, or check that first. Those of `upkeep` were only skimmed.

**Test.** That seed, on that commit, panics without the fix and passes with it. It has no scene.

**Cost.** None.
