# With three nodes, a rebuild that cannot end does not stop at 90%

Kind: errors. Status: open. Found by: a tester of full disks.

**How it showed.** Three nodes of two disks were 76% full, and one disk was given up. Its sibling was filled to 95%, with 92 partitions left. 4% more puts took it to 99%, and it fell behind in 15 to 20 partitions, while the other disks were at about 80%. In a cluster that was 84% full the rebuild stopped at 89%, and nothing fell behind.

**Cause.** `slack::could_hold` sums all disks, and overlooks that a node holds only one copy. `room::room` allows for that. No fix was tried.

**Test.** `known_issue_a_rebuild_on_three_nodes_that_cannot_end_does_not_stop`, on the planner alone.
