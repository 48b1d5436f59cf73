# After a rebuild, a disk that has left erases the only record of a put

Kind: wrong answer. Status: fixed. Found by: the simulator's random runs.

## How it showed

`cairn-sim restores --seed 44910003953439`, at about f475385. Three disks flushed an upload's record. Two went back with the registry, and the copy on the third rotted. After the rebuild the third was out of the partition, and erased its damaged entry.
`cairn-sim cluster --seed 69184917183006` showed the same with an object, at 185b6a0. That seed is now in `crates/sim/tests/cluster/seeds.rs`.

The oracle is right to object. The first limit needs that no record of the write is left, and this entry was one. In a scene with an object in place of the upload, a disk that was declared lost says that the members have all it has, and so ends the roll call. The value before an acknowledged put is then served, where an error is due.
If the disk is still a member, that value is not served.

## Cause

A disk that had left let a damaged copy go once two members had its intact pieces (`HandOver::tally`, and `Offer::Unreadable`). The members got scraps, but no record of the loss.
That is right if the map says that they have every write, since the put must then have failed. During a roll call it does not say so: the members are waiting for this very disk.

## Fix

If there is no whole to give, and `Map::have_every_write` is false of the members, `HandOver::give_to` gives a record of the loss to each member that answered and lacks the version. The member stores it as a round does (`Replica::record_loss`), and first salvages the value that it replaces.
At first a partition that was bound for doubt got no record; [now it does](a-move-erases-unreadable-copies.md#what-the-first-fix-missed). `Offer::Unreadable` is unchanged: it takes two voters, and they have every write.

To keep the entry until the members have every write would not do: the roll call waits for the disk, and the members for the roll call. The record waits for no vote, round or roll call. Like an intact copy, it needs two members that answer and have room.

## Test

`a_disk_that_has_left_hands_over_the_only_record_of_a_put_after_a_rebuild`, in `crates/sim/tests/cluster/registry_runs.rs`, went wrong on 22 seeds of 24 without the fix.
`a_members_rotten_copy_keeps_the_value_before_it_from_being_served_after_a_rebuild` is the same scene with a disk that has not left.

## Cost

A put that had really failed, and has rotted on such a disk, makes its key give errors until it is written again. The value before it is kept as a salvaged value.
The protocol has a new kind of body, `Source::Lost`.

## Later

The record was still forgotten while [just one member listed it](../keeping-what-could-not-be-sent.md#the-record-of-a-loss). Now only the members that lack the write can vouch that it failed.
