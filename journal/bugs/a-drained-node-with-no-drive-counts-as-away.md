# A drained node whose drive is pulled counts as away

Kind: hang or crash. Status: open. Found by: a tester of the fix for emptied nodes.

**How it showed.** One of four nodes was drained, and its drive pulled. With another node down, requests about buckets got 503, and after restarts so did gets and puts.

**Cause.** [That fix](an-emptied-node-counts-as-away.md) applies only once the disk is given up or lost, which takes `rebuild_after`.

**Attempts.** None.

**Test.** None yet.
