# After a rebuild, a disk that has left erases the only record of a put

Kind: wrong answer. Status: open.

## How it showed

`cairn-sim restores --seed 44910003953439`, at about f475385. Three disks flushed an upload's record. Two went back with the registry, and the copy on the third rotted. After the rebuild the third was out of the partition, and erased its damaged entry.

The oracle is right to object. The first limit needs that no record of the write is left, and this entry was one. In a scene with an object in place of the upload, a disk that was declared lost says that the members have all it has, and so ends the roll call. The value before an acknowledged put is then served, where an error is due.
If the disk is still a member, that value is not served.

## Cause

A disk that has left lets a damaged copy go once two members have its intact pieces (`HandOver::tally`, and `Offer::Unreadable`). The members get scraps, but no record of the loss.
That is right if the map says that they have every write, since the put must then have failed. During a roll call it does not say so: the members are waiting for this very disk.

## Attempts

No change to the product has been tried yet. To keep the entry is not enough, as the roll call would then never end. While `Map::have_every_write` is false of the members, the hand-over should give them a record of the loss, as a round does (`replica/loss.rs`).
A put that had really failed would then make its key give errors until it is written again.

## Test

`known_issue_a_disk_that_has_left_erases_the_only_record_of_a_put_after_a_rebuild`, in `crates/sim/tests/cluster/registry_runs.rs`, goes wrong on 22 seeds of 24.
`a_members_rotten_copy_keeps_the_value_before_it_from_being_served_after_a_rebuild` is the same scene with a disk that has not left.
