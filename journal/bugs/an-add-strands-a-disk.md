# An `add` that fails or times out keeps a disk from rejoining

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** `add` failed on one path, and another disk of the node never came back from a passing fault. After an `add` that said "still busy", the same befell that disk at its next fault.

**Cause.** `add` ends a disk's task, and then starts another. An error on another path dropped it between the two, and the timeout dropped it with the order to end still standing.

**Fix.** That order is now a token which the waiter holds, so it ends with the wait. It is read and withdrawn under one lock with the task's ending. All paths are seen through, in a task that a hang-up does not end, and the error names each that failed.

**Where else.** `replace` takes the same path. A configuration file that did not load stopped the search for missing drives in silence; `status` now says so beside the drive. The node's five unsupervised loops were not changed.

**Test.** `a_disk_rejoins_after_an_add_has_failed_on_another_path` and `a_disk_rejoins_after_an_operator_has_waited_in_vain_for_its_release`.

**Cost.** A failing `add` answers only when its slowest path is done.
