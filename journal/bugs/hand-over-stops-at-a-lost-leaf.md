# A lost disk stops handing over at an unreadable leaf of its index, and is formatted with good keys on it

Kind: lost data. Status: fixed. Found by: the simulator's random runs.

## How it showed

`cairn-sim cluster --seed 9700013747`, at 13e223f. Two members were destroyed, and both copies of one leaf rotted on the third. Every key that sorted after that leaf was gone once the survivors were accepted.

## Cause

The pass in `upkeep/disk/kept.rs` ended at the first scan that failed. If the store met the leaf while it opened, it did not open at all. The disk's list of buckets was given up in the same way.

## Fix

Such a store opens, for reading only. `Handle::scan_readable` passes over lost leaves, and over the older values that they may have replaced, which their Bloom filters tell. The hand-over and the catalog use it.
The disk still counts as not read in full, so it is formatted only when its partitions are well and not in doubt.

## Test

`a_lost_disk_hands_over_the_keys_that_come_after_a_rotten_leaf` acts the seed out. `a_scan_for_what_is_readable_passes_over_a_lost_leaf_and_the_values_that_it_replaced` checks the scan against look-ups.

## Cost

None for a sound disk. By reasoning: a key of an older run that a lost leaf's filter matches by chance is given up with that leaf's own.

Attacked: only read. Nothing was found.

## A leaf with the dates of deleted objects

A reader feared that a disk which has lost such a leaf would stay in service and fail every delete. Staged, it does not: as with any lost leaf, the disk is recorded as lost and is replaced
(`a_disk_that_has_lost_a_leaf_with_dates_of_deleted_objects_is_replaced`).
