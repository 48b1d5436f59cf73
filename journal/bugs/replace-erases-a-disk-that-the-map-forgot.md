# `replace` erases the last good copy once a spare disk has taken the partitions

Kind: lost data. Status: fixed. Found by: a tester of drives' faults.

**How it showed.** Objects had rotted on two members, which reported it. The third misread its superblocks, and a fourth node took its seats in seconds. `replace` formatted it, and 6 of 6 objects were gone.

**Cause.** [The guard](replace-erases-the-last-good-copy.md) went by the lost disk's partitions in the map, which forgets the disk once it has none. Also, one partition with a single member turned the guard off for all.

**Fix.** Damage on a member of any partition with two live members refuses the command. To remember a lost disk's partitions would need a new format of the map.

**Where else it was sought.** A disk that has lost a leaf had the same gap, and shares the fix. `may_erase` also goes by the map, but the controller forgets a disk only once that holds.

**Test.** `nor_is_it_formatted_once_a_spare_disk_has_taken_its_partitions`, which failed before the fix. The case of a single member has no test.
The simulator's operator now follows the refusal's advice, and puts in a blank drive, if the cluster has not healed after 25 s and some object is beyond repair.

**Cost.** One damaged object anywhere keeps an unreadable drive from being used again. A blank one can take its place at once. No request's path is changed.
