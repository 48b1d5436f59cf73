# One wrong clock counts twice while a partition moves within its node

Kind: wrong answer. Status: fixed. Found by: a tester of the record of requests.

**How it showed.** One node's clock was ten years ahead, one of its two disks was drained, and the third node was away. Puts got a `COMPLIANCE` retention of ten years instead of a day. With that clock 14 minutes behind, retentions were that much short.

**Cause.** A write kept one clock for each seat that voted. In a move between two of its disks a node has two seats, so its clock was the median of three, and the clocks did not seem [split](one-of-two-clocks-locks-for-years.md).

**Fix.** A node's clock is kept under its first seat (`Dating::note_vote`).

**Where else it was sought.** The other readers of clocks and counts ask nodes, and not seats (`Node::poll`).

**Test.** `a_wrong_clock_counts_once_while_a_partition_moves_between_its_nodes_disks`. The scene was not run without the fix. The tester's script, which failed, now passes.

**Cost.** Up to three comparisons for each vote; not timed.
