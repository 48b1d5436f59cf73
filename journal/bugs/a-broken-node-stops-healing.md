# A node that cannot write its `state_dir`, or reach its peers, stops rebuilds and drains

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

With one such node of five, the drain of another never ended, and its own partitions stayed at two copies. `status` did not name the folder.

## Cause

The node went on reporting to the registry, so its disks counted as up. But a disk takes no seat until its node has saved the map, and cannot catch up with peers that it does not reach.

## Fix

A node reports that a save has failed or taken over 10 s (`restore/monitor.rs`), and repeats that save until it works. The controller works out from all reports which nodes are severed from most of the others; a node that misses one peer
tries more of them. The disks of such nodes count as unheard, so they get no moves and are given up after `rebuild_after`. Their clocks stand still unless most nodes are well, since a full folder is often full everywhere.

Once the partitions are rebuilt the cluster is whole, and `status` lists the node under `warnings`. A node that is severed from only a few peers is not given up. `status` names the pairs.

## Test

In `crates/sim/tests/cluster/broken_nodes.rs`: `a_node_whose_folder_is_full_is_rebuilt`, `a_node_whose_folder_hangs_is_rebuilt`, `a_node_that_reaches_only_the_registry_is_rebuilt`
and `a_fault_that_strikes_all_nodes_is_a_trouble_and_gives_nobody_up`; and `cairn-sim healing`.

## Cost

A needless rebuild if the fault is mended after `rebuild_after`. A field in the report, and one in `status`.

Attacked: only read. Nothing was found.
