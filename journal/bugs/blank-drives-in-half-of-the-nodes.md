# After a restart, blank drives in half of the nodes fail every request

Kind: errors. Status: fixed. Found by: a tester of drives' faults.

**How it showed.** Four nodes of one disk each restarted, two with blank drives. Each partition had two healthy members, yet 24 of 24 gets and puts gave 503, and `status` did not say so. With one blank drive, all worked.

**Cause.** By reading: a node that starts needs most nodes to confirm its catalog (`cluster/src/recovery/confirm.rs`), and one whose disks are all lost cannot, until their partitions have been rebuilt elsewhere. Here there is no disk for that. A scene in which the blank disks ended with no partitions did not show it.

**Fix.** [A registry that is vouched for stands in](the-only-node-left-finds-no-bucket.md), once every node that has a disk left has one that votes. No other catalog exists then, so no wait could bring one.

**Cost.** The nodes are ready up to one `quorum_timeout` later than with a majority.

**Test.** `a_restart_with_blank_drives_in_half_of_the_nodes_serves`.
