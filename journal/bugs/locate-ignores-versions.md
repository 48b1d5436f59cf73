# `locate` says that no disk has an object of a versioned bucket

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

All three disks held "nothing", or a version from before versioning, while a get served the object.

## Cause

It asked only for the null version's key.

## Fix

Each disk says which version or marker is current there, and `--version-id` names another. It still needs no quorum.

## Where else it was sought

`check-disk` and the console already knew versions.

## Test

`locate_shows_the_current_version_or_the_one_that_is_named` (`cairn/tests/operation/inspection.rs`).

## Cost

One more call between nodes, which waits for feature level 3. Below that, a versioned bucket needs `--version-id`.
