# After failed `add`s at its founding, a cluster that has never had a write is in doubt

Kind: errors. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** On each of three nodes, the second drive was too small to format. After those were swapped and added, 11 partitions were in doubt, and `status` asked for `accept-survivors`.

**Cause.** The first placement gave seats to disks that had never opened. [Such a disk is recorded as lost](a-failed-add-leaves-its-size.md) when a drive of another size takes its path, and two losses cast a doubt.

**Fix.** The first placement leaves out the disks that have not opened.

**Test.** `the_first_placement_gives_such_a_disk_no_seat`.

**Cost.** A disk that is being formatted just then gets its share by moves. That takes more nodes than `first_nodes`.
