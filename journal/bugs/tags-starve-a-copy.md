# Changing a long object's tags keeps a catch-up or a rebuild from ending

Kind: hang or crash. Status: partly fixed. Found by: a tester.

## How it showed

A node had missed the put of a 400 MiB object, or its disk was blank, and a client changed that object's tags more often than it takes to copy.
The cluster was not whole until the changes stopped. Meanwhile healthy disks showed up to 486% used, and puts of other keys got 507.

## Cause

A change of tags is a new version of the same bytes, and a member that cannot commit it is put on record as behind, which begins an epoch. A copy that outlasts its epoch asks its source again. It found another version, and threw its bytes away.

Each commit on that member started a copy too, of the object or of its claim. These waited their turns with the source's version open, and a version that is open and has been replaced counts in full.

A tester found a third cause after the first fix, with tags changed through the member that is behind. A commit to the coordinator's own disk is dropped once the other two have answered.
If it was opening its source then, nobody learned of the lease, which kept one more version for a minute. Disks that were 16% full showed up to 238%.

## Fix

In `replica/copy.rs` and `replica/write.rs`, for objects longer than a window:

- If the source's new version differs only in its tags (`is_retagged`), the staged bytes are committed with that version and its metadata. A copy is still written only in an epoch in which the source had it.
- A copy or a commit links the disk's own bytes, if it has an earlier such version that is not known to be damaged.
- A copy that must wait for its turn first lets go of its source.
- If a foreground copy is dropped while it opens its source, a task waits for the answer and releases the lease (`node/opening.rs`).
- A commit that lacks its claim waits for a copy of the object that is under way, and links that. The two had been copied side by side.

## What is left

A round's copy and a client's may run side by side, so the object counts twice on that disk until they end. To join them would make a get wait for a throttled round.

A tester's gets that hung up took disks from 16% to 206%. That was [another bug](hung-up-gets-hold-room.md).

## Test

In `crates/sim/tests/cluster/long_copies.rs`: `a_copy_ends_though_the_tags_keep_changing` and `commits_that_wait_for_a_copy_hold_no_room_on_its_sources`, in which the object had counted 31 times.
For the third cause, `commits_that_are_dropped_leave_no_version_open_on_their_sources`.
For the claim, `an_object_counts_at_most_three_times_if_its_tags_change_while_it_is_copied`.

## Cost

A copy that has waited opens its source once more. One that is dropped while it opens costs a task and one more call. On a member that has missed a claim, its copy and a read repair of its key wait for each other.

**That fix is not whole.** The object counts three times on the member that copies it, if a round and a commit copy it side by side and one of them also copies a claim. That took one seed of 24.
`known_issue_an_object_counts_more_than_twice_if_its_tags_change_while_it_is_copied` now stages it, by starting the round while a change of tags is under way.
