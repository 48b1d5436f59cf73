# With versioning suspended, a failed put that rots makes two healthy disks give up the null version

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

An overwrite got 503 after reaching one disk, and one bit of it flipped there. The key then gave 500 for good, also if its current version had an id, and a deleted key was listed again.

## Cause

A [partial write is made void](../a-failed-put-that-rots.md) by writing the value before it again, one step higher. A null version stood where its write did, so across a change of mode that could lift it above later versions.
To avoid that, the write was treated as an acknowledged one that had been lost, though it was known to have failed.

## Fix

The census no longer knows of modes. The rewrite [pins the null version](../pinning-the-null-version.md) to its old position, in the one function that makes such claims.
Outside `cluster`, a position can now be had only from a whole entry, and not from its version.

Two matches on the kind of a key had a wildcard. One had forgotten versions and spares: a kept unreadable copy was not tried again when the members' salvaged value changed. That was found by reading, and has no test.

## Test

`a_failed_null_version_that_rots_does_not_lift_the_old_one_above_later_versions`, and the three after it in `sim/tests/cluster/versions/losses.rs`.
The first used to accept the loss and ask for the salvaged value. It now demands plain answers, and still fails without `Rule::NullIsNotLifted`.

## Cost

No more calls. A pinned entry is about 30 bytes longer, in a form that waits for feature level 3.
Until that is active, the healthy disks keep the value, and the key can give errors until the level is raised or it is written again. Its partition's floor does not rise meanwhile.
A node that still runs 0.2.0 records the loss as before, and a loss that is already recorded stays.
