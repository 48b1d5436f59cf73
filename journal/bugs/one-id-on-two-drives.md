# One id on two drives of a node stops the roll call

Kind: hang or crash. Status: fixed. Found by: the simulator's random runs.

## How it showed

Seed 9803003730 of the cluster's simulation. Two histories of the registry gave one id to two drives of a node. After the rebuild every partition gave errors, and the advice was to remove the wrong drive.

## Cause

Whichever drive was read first got the id. That of the lost history took it, and passed for a disk that had moved. So the disk that the map expected at its path, which it had overwritten, was waited for without end.

## Fix

The drive at the path that the map has goes first. The other hands over, and if it is from before a rebuild, the disk that was expected in its place is recorded as lost. The message names the path that serves.

## Test

`one_id_on_two_drives_of_a_node_does_not_stop_the_roll_call`, which was stuck in the same way before.

## Cost

A disk at a new path waits, for a bounded time, until the device at its old one has been read.

Attacked: only read. Nothing was found.
