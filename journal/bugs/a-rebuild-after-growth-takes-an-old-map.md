# A backup from just after growth is rebuilt with the map from before

Kind: hang. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

Three nodes grew to six, and were imaged at once. `rebuild-registry` took the map of three, the new disks counted as lost, and their data did not fit on the others.

## Cause

A node looks for the best map only among the nodes in its own, and the copy on its disks was from before the growth.

## Fix

A node that stops renews that copy. And `rebuild-registry` asks each node in `cluster.json` that the first node's map lacks, and begins at the one whose map is ratified furthest.
A first version went by the epoch. It then also took the map of a node whose joining was never ratified, which an older test caught.

## Where else it was sought

Growth by disks alone needs no other node, and is covered by the renewal. With `--config` the command knows of no other node, so there only the renewal helps.

## Test

`a_node_that_stops_leaves_the_present_map_on_its_disks` and `a_rebuild_takes_the_map_of_a_node_that_the_first_nodes_copies_lack` (`cairn/tests/operation/recovery.rs`).

## Cost

[That of the renewal](a-restored-backup-cannot-be-listed.md#cost), and one call for each such node. Requests pay nothing.
