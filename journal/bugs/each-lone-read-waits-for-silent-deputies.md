# Each lone read waits for the same silent deputies

Kind: an error. Status: fixed. Found by: `upgrades` seed 426676488764279, at commit aa38b56d.

**The run.** A reader was cut off from two of a key's nodes, which were also the first two deputies. Each get waited for both before the third checked the registry.
A sweep had left tombstones, so three seals followed, half a second apart. Each ended the epoch before a get was through, three times in a row.

**Cause.** In a small cluster a node does not wait for a checker that has failed it. With deputies it remembered nothing.

**Fix.** A deputy that has answered in place of another is asked first for four quorum timeouts. The disks' circuit breakers would have needed no new state, but a lone read need not trip them.

**Test.** `a_node_does_not_wait_for_the_same_silent_deputies_at_each_check`
