# A full disk cannot take a long copy that only replaces as many bytes

Kind: hang or crash. Status: fixed. Found by: a tester.

## How it showed

Both cases take a full disk, and an object that is longer than 1 or 2% of it. So with objects of 2 GB, the disks are under 200 GB.

- Three equal disks were full. While a node was away, clients deleted photos, overwrote a 40 MiB object or changed its tags, and filled the disks again. The node never caught up, and with a second node away that key and all listings gave 503.
- One bit flipped in a 12 MiB object. It was never repaired, and `jobs` said that no peer gave an intact copy, though both had one.

## Cause

A copy is written beside what it replaces, so it needs room for both. A round refused the long copy before its tombstones had made room, and then gave that room to new keys. A repair took the lack of room for a lack of copies.

## Fix

- A change of tags [links the disk's own bytes](tags-starve-a-copy.md), and needs no such room.
- If what a round has listed does not all fit at once, it first copies what frees room, then the long objects that replace one, one at a time, and then the rest (`replace_first_if_tight`, in `upkeep/anti_entropy/pull.rs`).
- Of those, the ones that do not grow go first, shortest first. The others follow, longest old copy first. The first fix sorted them by growth, and a tester found two catch-ups that fit but never ended in that order.
- A repair with no room for a second copy keeps the chunks that verify, and fetches only the others (`mend`, in `replica/in_place.rs`). If even those do not fit, it says so in `jobs`.
- An overwrite that fits only in the place of the value before is given that (`give_way`). Both other members must say that they have it intact, and all its bytes must have been read once.
  The disk then records the new version as lost, which frees the old one, and copies it. After a crash in between it is like a disk whose copy has rotted, and is repaired.

## What is left

Such an overwrite waits while a second member is away or the key is in doubt, as the value before may then be needed. A repair writes the last chunk of each part again, and needs room for those.
To admit a copy beyond the capacity was not built, as garbage collection needs those extents to free any room at all.

## Test

In `crates/sim/tests/cluster/long_copies.rs`: `a_full_disk_catches_up_with_the_tags_of_a_long_object`, `a_full_disk_copies_a_long_overwrite_before_new_keys_take_the_room_for_it` and `a_repair_that_lacks_room_says_so_and_ends_once_there_is_some`.
For the order, `a_full_disk_copies_an_overwrite_that_shrinks_before_one_that_needs_its_room` and `a_full_disk_copies_the_longest_of_the_overwrites_that_grow_first`.
For copies in place, `a_full_disk_copies_a_long_overwrite_that_it_has_missed`, `a_full_disk_keeps_the_value_before_while_it_cannot_see_two_copies_of_the_overwrite` and `a_full_disk_repairs_a_long_object`.
The scene of the repair that lacks room had staged this bug, and now leaves the disk no headroom.

## Cost

On a disk that is short of room, a round looks each key up once more, and copies long overwrites one at a time.
An overwrite in place is read twice. If both peers are destroyed during its copy, a `possibly-stale` read gives an error and not the value before. A repair in place reads the disk's own copy. Neither was timed.
