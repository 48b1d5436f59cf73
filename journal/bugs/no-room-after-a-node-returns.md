# Puts are refused for a while after a node returns to a small, well-filled cluster

Kind: hang or crash. Status: partly fixed. Found by: the independent check of the promises, at commit 13e223f.

## How it showed

At 85% full, a node was away until it was given up. After its return up to half of all puts got 507 for about a minute, while the cluster was whole.

## Cause

The rebuild fills the other disks to 95%, and their room comes back only as the seats move back. The scene shows that, with the moves held up.

## Fix

A rebuild that cannot end, as the remaining disks would be over 95% full, now stops at 90% (`map/src/placement/plan/slack.rs`). That holds only for a disk that may return, and for partitions whose other two members are [not gone](a-restart-lifts-the-stop-of-a-rebuild.md).
So the room that is left goes to puts, and to partitions that lose a second copy, for which there had been none. A rebuild that can end, or whose disk is declared lost, goes to 95% as before.

The first form let one seed of three fill to 92%: just after a move, a disk's report does not show it yet. Such a disk now takes no seat until it has reported again.

## Cost

More partitions stay at two copies, until the node returns, disks are added or `declare-lost` is run. On six real nodes at 85%, 96 and 101 of 256 partitions did, against 57 and 54. All of the next 4% were then taken, where 90 of 252 and 44 of 243 puts had got 507, with the node away and just after its return.
The cost is greatest just beyond what would have fitted: nine nodes at 85% rebuild about half of the absent node's seats, and did over nine tenths.

## What is left

A rebuild that ends may leave the others at 95%, and any room can be used up before the first seats have moved back. On six real nodes with disks of 256 MiB those moves took 4 s, but they take hours on large disks.
No rule for admitting puts can cure that: each needs two of its partition's disks, of which at most one is on the node that returned. Only the last of the attempts below could.

## Earlier attempts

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
A limit on every rebuild therefore pays for these puts with objects that stay at two copies, and does so after every loss, whether or not the node returns.

**Keeping the copies** was not built. A new object needs room on two of its partition's members, and only one of them can be on the node that returned. So the others must first erase something, which takes a third copy on that node. It has such copies when it
returns, but must forget them before it joins again, as they may be of deleted values. To keep them it would have to join as a disk that was rolled back, and know beforehand which seats it will get. That is no simple change.

It is also why [disks seemed full after a kill](disks-seem-full-after-a-kill.md). It takes a cluster in which one node is more than about a tenth of the capacity.

## Test

In `crates/sim/tests/cluster/outages/power_cuts.rs`: `puts_go_on_after_a_node_returns_to_a_well_filled_cluster`, and for what is left `known_issue_puts_are_refused_after_a_node_returns_whose_rebuild_has_ended`.
For the planner, `a_rebuild_that_cannot_end_leaves_slack_until_its_disk_is_lost`.
