# A node with no disks aborts when given one, and three bad settings pass

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

`add` on a node that had started with `disks = []` divided by zero. A port on both a wildcard and an address, port 0 in `listen.advertise`, and a cache larger than memory were found only after disks were touched, or never.

## Cause

Missing checks.

## Fix

The index cache is shared among at least one disk. The three settings stop the start. The cache is checked by the node, since `cairn setup` may run on a smaller machine.

## Test

`a_node_that_started_with_no_disks_takes_one`, and three more rows in `each_mistake_is_named_before_any_disk_is_touched`. Both failed before.

## Cost

None.
