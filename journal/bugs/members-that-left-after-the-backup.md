# A rebuild from old folders erases a partition whose members have all been replaced since

Kind: lost data. Status: fixed.

## How it showed

By reading, and then in a scene, on 24 seeds of 24. A floor rises, the nodes' folders are backed up, and all three members are drained. The registry is lost and the folders are restored.
After the rebuild, the partition's older objects are on no disk.

## Cause

The rebuilt map seats the three empty disks, as members that have settled the floor. What such a member lacks below the floor counts as deleted, so the true members dropped their copies
and did not hand them over. No scene had a floor in the folders that it restored.

## Fix

A disk notes that it has left a partition before it forgets any key of it. If a rebuilt map still seats it there, it tells the map before it opens, and then counts as a newcomer. With no settled member
left the floor falls, and everything is handed over. An earlier release left no note, so a disk with none that has no key of the partition, and a higher stamp than the map's, does the same.

## Test

`members_that_have_since_forgotten_a_partition_do_not_have_its_keys_dropped` and `nor_do_those_that_forgot_it_under_an_earlier_release`. Each fails on 24 seeds of 24 without its rule.

## Cost

One flush for each pass that forgets partitions. A partition with two such members is in doubt until `accept-survivors`. After such a rebuild, a disk with no notes may read its whole index before it opens.

A disk that an earlier release stopped halfway through forgetting a partition, and that has not finished since, is not found out.

Attacked: only by its author.
