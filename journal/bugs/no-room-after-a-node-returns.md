# Puts are refused for a while after a node returns to a small, well-filled cluster

Kind: hang or crash. Status: open.

## How it showed

At 85% full, a node was away until it was given up. After its return up to half of all puts got 507 for about a minute, while the cluster was whole.

## Cause

The rebuild fills the other disks to 95%, and their room comes back only as the seats move back. The scene shows that, with the moves held up.

## Attempts

None. A rebuild that stopped sooner would leave more partitions at two copies, and refused puts are the lesser harm. It takes a cluster in which one node is more than about a tenth of the capacity.

## Test

`known_issue_puts_are_refused_after_a_node_returns_to_a_well_filled_cluster`, in `crates/sim/tests/cluster/power_cuts.rs`.
