# A drive inherits the size of one whose `add` failed

Kind: lasting errors. Status: fixed. Found by: a tester of the operator's tools.

## How it showed

An `add` failed, as its drive was too small to format. The next drive at that path got 8 of 256 partitions for good. After a larger drive had failed, the next got too many.

## Cause

A disk gets its id and its size in the map before it is formatted. The next attempt at that path took over the entry, whatever its size.

## Fix

`format` in `cluster/src/upkeep/disk/open/replace.rs` takes only an entry of the drive's own size. One of another size that never opened is recorded as lost, and the controller then forgets it.

The first attempt removed the entry. But the first placement can give seats to a disk that has yet to open, and the removal would then have been refused for ever. That was found by reading.

## Test

`the_next_drive_at_that_path_has_its_own_size_in_the_map`, with a smaller and a larger drive.

## Cost

Two more changes of the map, only in this case. A disk that already has a wrong size keeps it until it is drained and added again.
