# A drained node whose drive is pulled counts as away

Kind: hang or crash. Status: fixed. Found by: a tester of the fix for emptied nodes.

**How it showed.** One of four nodes was drained, and its drive pulled. With another node down, requests about buckets got 503, and after restarts so did gets and puts.

**Cause.** [That fix](an-emptied-node-counts-as-away.md) applies only once the disk is given up or lost, which took `rebuild_after`.

**Fix.** The controller gives up a drained disk as soon as it is silent while its node runs. The wait only spares a rebuild, and there is none. An operator could always do this, so the rules for majorities stay as they are.

**Where else.** A disk that still has partitions, or keys to hand over, is waited for as before.

**Test.** `nor_does_a_drained_node_whose_drive_is_pulled`.

**Cost.** Such a node still counts as away for `silent_after`.
