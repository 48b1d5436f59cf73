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
- If a foreground copy is dropped while it opens its source, a task waits for the answer and releases the lease (`open_or_release`, in `node/members.rs`).

## What is left

Until the copy ends, up to three run side by side: the round's, and those for the commits of the object and of its claim. Each counts in full on the target, and on a source whose version has been replaced.
In the case above, the cluster is now whole within 10 s, but in one run of two, one put of 38 got 507 meanwhile. A cure would be for the store to count shared chunks once. That was not tried.

A lease still lasts its term if the answer that names it is lost or late, or if a background copy, or a body that turns to another member, is dropped while it opens.

A tester's ranged gets hung up within 3 ms while the object's tags changed. Disks that were 16% full showed up to 206%, and puts got 507 for a minute, as they did before these fixes. The cause is not known: a get that is dropped while it opens does release its lease.
Two scenes that hang up at each moment of a get did not show it. [One cause has been shown since](hung-up-gets-hold-room.md).

## Test

In `crates/sim/tests/cluster/long_copies.rs`: `a_copy_ends_though_the_tags_keep_changing` and `commits_that_wait_for_a_copy_hold_no_room_on_its_sources`, in which the object had counted 31 times.
For the third cause, `commits_that_are_dropped_leave_no_version_open_on_their_sources`.
For what is left, `known_issue_an_object_counts_more_than_twice_if_its_tags_change_while_it_is_copied`.

## Cost

A copy that has waited opens its source once more. One that is dropped while it opens costs a task and one more call.
