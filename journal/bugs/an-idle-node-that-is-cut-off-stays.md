# An idle node that reaches only the registry is not given up

Kind: hang or crash. Status: fixed. Found by: a tester's reading of the code.

**How it showed.** In simulation, with no clients, a node was cut off from all its peers. After three times `rebuild_after` its disk was not given up.

**Cause.** A node probed its peers only in a round, or once one had failed to answer. An idle node makes no round, so it never found out.

**Fix.** While all seem to answer, each node with a disk probes the next such node every 4 s. One failure starts the search that was there already.

**Test.** `an_idle_node_that_reaches_only_the_registry_is_given_up`, which failed before the fix.

**Cost.** One small call every 4 s and one connection for each node, however large the cluster is.
