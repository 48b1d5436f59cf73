# A registry that is rebuilt without naming a node that joined late serves old values

Kind: wrong answer. Status: partly fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

The nodes' folders were restored to before a node joined, and the operator did not name it with `--with`. Nothing waited for its writes.

## Cause

No saved map knows such a node, so the list can only come from the operator, and the command asked for none.

## Fix

`cairn setup` writes each node into `cluster.json` before it can join, and `rebuild-registry` now waits for all of those that are not in `--without`. With `--config` it demands a list. The question before the rebuild shows the names.

That still rested on the operator's list: an old copy of the file, or a node that was configured by hand, gave old values. So each disk now keeps the names of all nodes. Before a node answers the roll call,
it adds to it every name on its disks that is not there yet.

## Test

`a_rebuild_waits_for_a_node_that_only_the_operators_list_has` failed before. That a node on the list is waited for was tested already, in `sim/tests/cluster/roll_call.rs`.
There, `a_node_that_only_the_disks_know_of_is_waited_for_though_the_operator_does_not_name_it` fails without the disks' lists. Two scenes beside it give such a node up, and forget one.

Attacked: only disks that serve were asked for their lists. One that the rebuilt map lacks too was handed over and formatted, and the nodes that it knew were not waited for. It now adds them first:
`so_is_one_that_is_known_only_to_a_disk_which_the_map_lacks`.

A roll call that commit c8219df had begun was replayed by the new rule, which keeps those that have answered on the list. A node that read that build's snapshot lacked them, and could call one again. The others could not have followed that change.
Changes in an earlier format are now replayed as they were meant: `an_answer_in_an_earlier_format_leaves_the_list_as_its_snapshot_has_it`.

## Cost

A node that was forgotten stays in the file, and is waited for until it is named in `--without`.
So is one that a disk still names, because the disk was away when it was forgotten.

Each disk has one small entry for each node. There is one new change to the map (`CallNode`), and during a roll call the map also lists those that have answered.

## What is left

If every disk in reach is restored to before the node joined too, and the operator does not name it, old values are served until it returns:
`known_issue_a_rebuild_does_not_wait_for_a_node_that_neither_the_operator_nor_a_disk_names`. No fix is possible. All that is left is the same as if the node had never joined, and then the rebuild must end.
The disks write their lists in the background, so one that stops within a flush of the joining, or just after it has opened, lacks the name. A disk that joined late and is not in its node's configuration is not waited for either.
