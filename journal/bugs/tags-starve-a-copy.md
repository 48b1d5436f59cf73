# Changing a long object's tags keeps a catch-up or a rebuild from ending

Kind: hang or crash. Status: fixed. Found by: a tester.

## How it showed

A node had missed the put of a 400 MiB object, or its disk was blank, and a client changed that object's tags more often than it takes to copy.
The cluster was not whole until the changes stopped. Meanwhile healthy disks showed up to 486% used, and puts of other keys got 507.

## Cause

A change of tags is a new version of the same bytes, and a member that cannot commit it is put on record as behind, which begins an epoch. A copy that outlasts its epoch asks its source again. It found another version, and threw its bytes away.

Each commit on that member started a copy too, of the object or of its claim. These waited their turns with the source's version open, and a version that is open and has been replaced counts in full.

## Fix

In `replica/copy.rs` and `replica/write.rs`, for objects longer than a window:

- If the source's new version differs only in its tags (`is_retagged`), the staged bytes are committed with that version and its metadata. A copy is still written only in an epoch in which the source had it.
- A copy or a commit links the disk's own bytes, if it has an earlier such version that is not known to be damaged.
- A copy that must wait for its turn first lets go of its source.

## Test

In `crates/sim/tests/cluster/long_copies.rs`: `a_copy_ends_though_the_tags_keep_changing` and `commits_that_wait_for_a_copy_hold_no_room_on_its_sources`.

## Cost

A copy that has waited opens its source once more. While the one long copy lasts, a source still keeps up to three replaced versions open (for the round, the object's commit and the claim's), and each counts in full.
