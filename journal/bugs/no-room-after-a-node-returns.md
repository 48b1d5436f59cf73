# Puts are refused for a while after a node returns to a small, well-filled cluster

Kind: hang or crash. Status: open. Found by: the independent check of the promises, at commit 13e223f.

## How it showed

At 85% full, a node was away until it was given up. After its return up to half of all puts got 507 for about a minute, while the cluster was whole.

## Cause

The rebuild fills the other disks to 95%, and their room comes back only as the seats move back. The scene shows that, with the moves held up.

## Attempts

**Stopping the rebuild sooner** was built, by lowering `REBUILD_FILL_PERCENT`, and taken back. The scene was played on three seeds, with 256 partitions and about 124 puts:

| Limit | Real fill after the rebuild | Partitions left at two copies | Puts refused |
|---|---|---|---|
| 95%, as it is | 95, 95, 94% | 63, 65, 68 | 53, 52, 33 |
| 93% | 93, 95, 93% | 77, 65, 77 | 2, 54, 13 |
| 90% | 93, 95, 95% | 78, 63, 68 | 0, 54, 48 |

The limit applies to the planner's estimate, and in half of the runs the disks filled up all the same. Where it held, a fifth more partitions stayed at two copies. Refused puts are the lesser harm.

**A limit on the real fill** was built later, in both the planner and the disk, and also taken back. On three seeds it held each time:

| Limit | Partitions left at two copies | The scene's puts |
|---|---|---|
| 95%, as it is | 68 | Some are refused |
| 93% | 83 | All are taken |
| 90% | 103 to 106 | All are taken |

So it cures this scene, but a larger burst would fill that room too. Until a move back has ended, each byte that is kept for new objects is a byte of third copies that is not rebuilt.
Any such limit therefore pays for these puts with objects that stay at two copies, and does so after every loss, whether or not the node returns.

**Keeping the copies** was not built. A new object needs room on two of its partition's members, and only one of them can be on the node that returned. So the others must first erase something, which takes a third copy on that node. It has such copies when it
returns, but must forget them before it joins again, as they may be of deleted values. To keep them it would have to join as a disk that was rolled back, and know beforehand which seats it will get. That is no simple change.

It takes a cluster in which one node is more than about a tenth of the capacity.

## Test

`known_issue_puts_are_refused_after_a_node_returns_to_a_well_filled_cluster`, in `crates/sim/tests/cluster/power_cuts.rs`.
