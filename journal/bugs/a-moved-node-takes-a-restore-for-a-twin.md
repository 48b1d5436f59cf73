# A node that has moved exits with a false "is running at"

Kind: hang or crash. Status: fixed. Found by: the independent check of the promises.

**How it showed.** On real processes, etcd was wiped while a node that had a new address waited 4 s for its old address to stay silent. The node exited with "n4 is running at" the old address. Starting it again cured it.

**Cause.** Any change to the node's report passed for a new report, even one that had vanished or gone back.

**Fix.** Only a later report in each half of the wait shows a twin. Any other change shows nothing, so the node begins again with a fresh map and a whole new wait (`upkeep/enrol.rs`). A twin that answers the probe is refused as before.

**Test.** `a_node_that_has_moved_takes_no_restore_of_the_registry_for_a_twin`, for a registry that is wiped, restored to an earlier or a later backup, or turned back with its memory.
`a_twin_at_another_address_ends_though_the_registry_restarts_during_its_wait` shows that a real twin is still refused.

**Cost.** One more call to the registry when a node moves. A twin that only its reports show is refused one wait later if they pause for half of one.

Attacked: the first fix took one later report within one run of the registry for a twin. A registry that is turned to a later snapshot with its memory gives that, and the node exited
(`a_node_that_has_moved_takes_no_later_snapshot_of_the_registry_for_a_twin`). By reading, so does a late report of the node's own last run. Neither comes twice, so the rule is now as above.
