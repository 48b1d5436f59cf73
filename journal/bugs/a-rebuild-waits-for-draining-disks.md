# A rebuild waits in silence if the only disks that could take it are draining

Kind: hang or crash. Status: fixed. Found by: the simulator's random runs.

**How it showed.** `cluster` seed 118358124827793, with four nodes of one disk each. Two partitions stayed at two copies, and `status` said only that they were to be rebuilt. No answer was wrong.

**Cause.** One disk had been drained. The old image of another, which had been drained earlier, was then taken back in place of its successor, and still counted as draining. That left two disks that may be given seats, and both had one already.

**Fix.** A node that has a disk taken back ends its drain in the same epoch. The disk is then in service, as a replacement would be. That is a second change beside `Readmit`, so old logs replay as before.

A rebuild can still find only draining disks, if one is drained and another is lost afterwards. Cairn does not overrule that drain, since the operator may be about to pull the disk.
`status` now names the draining disks, and `undrain`.

**Test.** In `crates/sim/tests/cluster`: `a_disk_that_is_taken_back_is_no_longer_draining_and_takes_the_seats_of_its_successor` and `a_rebuild_that_only_a_drained_disk_could_take_says_so_and_ends_after_an_undrain`.

**Cost.** An operator who still wants such a disk emptied must `drain` it again.
