# A running node whose disk has died counts against the majority

Kind: errors. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** Of four nodes, one had lost its only disk, which was rebuilt elsewhere. With one other node away, requests about buckets got 503. After a power cut, all requests did.

**Cause.** The catalog is confirmed by most nodes. One with a disk that does not serve needs another that votes, or it does not answer. A node with no partitions never gets one, and yet it was counted.

**Fix.** A node that has a disk which is gone, and no partitions, answers for its map. Whoever asks still needs most of all nodes, and now also most of those that are not so emptied.
Merely to count its answer would let two majorities share only a node with no catalog.

**Where else.** The other majorities count vows, maps or reports, which need no disk.

**Test.** `a_node_whose_disk_was_rebuilt_elsewhere_does_not_count_as_away` failed on 24 seeds of 24. `it_does_not_stand_in_for_a_node_that_has_a_catalog` fails without the second majority.

**Cost.** No more calls. A round makes a pass over the disks once most nodes have agreed. During an upgrade, a node of release 0.2.0 counts such an answer in full, as it does that of a node whose disks were forgotten.
