# A registry that is rebuilt without naming a node that joined late serves old values

Kind: wrong answer. Status: fixed.

## How it showed

The nodes' folders were restored to before a node joined, and the operator did not name it with `--with`. Nothing waited for its writes.

## Cause

No saved map knows such a node, so the list can only come from the operator, and the command asked for none.

## Fix

`cairn setup` writes each node into `cluster.json` before it can join, and `rebuild-registry` now waits for all of those that are not in `--without`. With `--config` it demands a list. The question before the rebuild shows the names. An old copy of the file, a node configured by hand, or a call straight to the admin endpoint still rests on the operator's word of who exists.

## Test

`a_rebuild_waits_for_a_node_that_only_the_operators_list_has` failed before. That a node on the list is waited for was tested already, in `sim/tests/cluster/roll_call.rs`.

## Cost

A node that was forgotten stays in the file, and is waited for until it is named in `--without`.
