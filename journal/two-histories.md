# Two histories of the map

**The problem.** A node that had been away since a backup could reach the restored registry first, and write to it. Epochs then had two
meanings, and we promised nothing. The simulator stopped such runs early: 173 in 100,000.

**Options.** Only the last was built; the others fell to reasoning.

| | Why not |
|---|---|
| Have etcd say that it was restored. | `snapshot restore` leaves traces, but a copied data folder looks like any restart. |
| Treat each restart of the registry as a restore, until all nodes have vouched for it. | Every election in etcd would freeze the map while two nodes are dead, which among 150 is common. With a mere majority there are two histories again. |
| Let no change count until most nodes have saved it. | That is a second consensus, with a canvass of the cluster on the way to each behind record, for which puts wait. |
| Let the histories part, and merge the two maps afterwards. | Both would have given out the same disk and bucket ids, and moved the same partitions. |
| **Let them part in their marks, but not in their shape.** | Chosen. |

A rebuilt registry throws all marks away, so marks need only never mislead a quorum while the two histories run. For that it is enough
that whoever flushed a write cannot forget the epoch that it rested on (the vow), and that requests name their history. The shape changes
seldom and nothing urgent waits for it, so it can afford a majority. [healing.md](../crates/recovery/README.md#the-registry) has the rules.

**What thinking found.** A behind record was known only to the coordinator that wrote it, so the put now starts over under the record.
And ratifying what a disk *does* was not enough. If one history finishes a move from C to D and the other cancels it, A and D are a
quorum in one, and B and C in the other, and nobody has done anything new. Making the partition wait would have stopped it whenever etcd
went down just after a move. Instead only A and B count until the end is ratified. Each of the two rules has a scene that breaks a promise without it.

**What the simulator found.** The usual storms wrote to a restored registry in 3 runs of 1,500, which proves little. `cairn-sim forks`
splits the nodes around a backup in every run, and about a third of its runs have two histories. Its first 6,500 runs gave no wrong
answer, but showed that a node can now see the map go *back*, which three places had assumed it never does:

- A node formatted its disk under an id from the losing history, because "epoch 23 is ratified" had become true of the other one.
- Digests were kept for the highest number of partitions ever seen, and a split had been undone.
- An old disk waited for ever to be erased, after its loss had been forgotten. It had also been dropped from the node's own notes, so it would
  have passed for current.

**What it costs.** A get or a put looks up one digest at each end. The first write after an epoch waits for a flush of 48 bytes, beside
its own. Each change of shape takes one more delta and a call to every node. And a cluster with half of its nodes away no longer rebuilds
until an operator writes them off. We did not measure the first three on a quiet machine.

**What is left** cannot be removed. If both nodes that hold a write are destroyed and the registry is restored, the third sees exactly
what it would have seen had the write never been made.

## The last second of an old disk

Flush counts were saved once a second, so a disk that was rolled back by less passed for one that had crashed. The count is now also written,
unflushed, before each acknowledgement that raises it: one `pwrite` of 16 bytes for each batch. That outlasts a killed process, which leaves
only a disk that lies during a power cut. The registry's copy used to run ahead of the node's own, and the simulator excused the
difference whenever the registry was lost. A node now reports only what it has saved, and the excuse is gone.

## Found on the way

One of 65,000 runs of `forks` lost an acknowledged put, and the registry had little to do with it. One member was behind, the copy on the
second had rotted, and the third was away and had been given up. The rebuild copied the object as lost, and took the absent disk's seat. That disk
came back 60 ms later with the only good copy, and duly forgot it. Such a move now waits. The price is a partition that does not become whole,
in that case only, until the disk returns or an operator declares it lost.

The independent check brought a revoked key back. The command had answered as soon as the registry had the change, the nodes were killed
before their copies of the map had caught up, and the rebuilt registry lacked it. A vow says that something was missed, but not what. Changes
to keys, rights and buckets are now answered only once they are ratified and the answering node has saved them.

## Nodes that join

The simulator used a node's id as its address, and so never restored the registry once a node had been added. It now routes each call by the
address in the caller's own map, as the real transport does. Four of the first 763 forked runs then failed to heal.

**One id for two nodes.** A node joined and got id 5, the registry went back, and another joined and got id 5 too. After the rebuild the loser followed
the winner's map under the winner's id. In the traces it added disks in the other's name, which then never served. By reading the code, it could also have reported the
other's healthy disk as blank. Ids drawn at random would avoid the clash, but they would lengthen every message, and a node that the rebuilt map simply lacks would
still be useless. So a node now refuses a rebuilt map that does not know it by its id, and ends its process. It cannot hold data, as no disk of its was ratified.

**A node that is still joining cannot answer**, so the rebuild waits for it until the operator names it. That is as documented, and the simulated operator now does so. The
names used to be turned into ids by the node that was asked, and read by the node with the best map, where they could mean somebody else. They now travel as names.

**Nobody remembers the newcomer.** This one came from reading, and no seed showed it. The rebuild asks the nodes in the map at hand. A vow is only a position, so after a power cut every
old node's saved map could lack a new node that already held data. A node that vows for a ratification now first saves its map, if that has a node which the saved one lacks.

## Two rebuilds from one copy

One swarm in some 55,000 asked for a rebuild twice, and lost the registry again between the two. The second rebuild had chosen its copy before the first took effect, so both founded a log at
the same epoch, and half of the nodes followed each. Those in the first neither followed the second nor ended it, and the cluster stayed stuck.

The rule had been that a log of another lineage is a successor if its *head* is later than the node's own epoch. Reading it again showed worse than a hang: once the second log was compacted, those nodes would have
jumped to it, and dropped their vows to the first. A successor must now have been *founded* far beyond the node's epoch and its vow, by half of the margin that a rebuild leaves. Any other is ended like a
restored log, and the operator's next rebuild starts beyond both.
