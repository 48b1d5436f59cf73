# A rack that has lost most of its nodes leaves partitions at two copies

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Three racks of three nodes were 40% full, and two nodes of one rack died. The third filled to 95%, and about 110 of 512 partitions stayed at two copies while six disks were 60% empty.

## Cause

The planner looked for room only in the zone that lacked a copy.

## Fix

A rebuild goes to the right zone up to 90% full, then to any other node up to 90%, and only then up to 95% in the same order. Copies are spread again only onto disks that stay below 90%.

## Test

`a_zone_that_has_lost_most_of_its_nodes_is_rebuilt_in_the_others_before_its_last_disk_is_full`, in `crates/map/tests/placement.rs`.

## Cost

Those partitions have two copies in one rack until there is room to spread them, and `status` does not say so.

Attacked: only read. Nothing was found.
