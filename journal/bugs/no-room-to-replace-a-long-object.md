# A full disk cannot take a long copy that only replaces as many bytes

Kind: hang or crash. Status: partly fixed. Found by: a tester.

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
- A repair that lacks room says so in `jobs`.

## What is left

The repair still waits for room. So does the copy of an overwrite, if other keys took the room first: those that clients put meanwhile, or that the round found in an earlier listing or on another source.
Deleting as much as the object's size from that disk ends the wait. Two cures were considered, and neither was built.

| Cure | Why not |
|---|---|
| Erase the old or damaged copy first | If the sources fail during the copy, it may hold the last value, or the last intact copy of a block. |
| Admit the copy beyond the capacity | The extents beyond it are those that garbage collection needs to free any room at all. |

What would do for a repair is to replace only the damaged chunks, which the store cannot.

## Test

In `crates/sim/tests/cluster/long_copies.rs`: `a_full_disk_catches_up_with_the_tags_of_a_long_object`, `a_full_disk_copies_a_long_overwrite_before_new_keys_take_the_room_for_it` and `a_repair_that_lacks_room_says_so_and_ends_once_there_is_some`.
For the order, `a_full_disk_copies_an_overwrite_that_shrinks_before_one_that_needs_its_room` and `a_full_disk_copies_the_longest_of_the_overwrites_that_grow_first`.
For what is left, `known_issue_a_full_disk_cannot_copy_a_long_overwrite_that_it_has_missed` and `known_issue_a_full_disk_cannot_repair_a_long_object`.

## Cost

On a disk that is short of room, a round looks each key up once more, and copies long overwrites one at a time.
