# A new cluster does not serve if `first_nodes` is half of the listed nodes or fewer

Kind: errors. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** Three of six listed nodes were started, with `cluster.first_nodes = 3`. No disk was formatted. Three of five served.

**Cause.** `cairn setup` puts every listed node in the map, and a new disk must be ratified by most of all nodes, even those that have never started.

**Fix.** If `first_nodes` is no majority of the list, `cairn setup` puts the nodes in the map as only *listed*. Such a node counts from when it first starts. Otherwise all count from the founding, as before.

**Why not leave them out of the map.** After a restore of etcd to before the first start, the other half would not know to wait for the first. A listed node is waited for then, as any other is.

**A second beginning.** That fix let the other half begin anew, if etcd went back that far with its memory and the first nodes were all away. [A reading](../a-third-reading-of-changed-tests.md#the-arguments) showed that this was avoidable.
Now the first placement also needs `first_nodes` running nodes among the first `2 × first_nodes − 1` of the list. Any two such sets share a node. A list that is no longer than that is not affected.
Otherwise the wrong nodes now wait, and `status` says which to start. `the_second_half_of_the_listed_nodes_does_not_begin_a_cluster` shows it.

**Test.** `first_nodes_that_are_half_of_those_listed_serve`, which failed before the fix. The simulator and `setup` found their maps by one function.

**Cost.** One more kind of change and of voter, from level 3. A cluster that is founded with a lower `max_level` still waits for most nodes.
