# A disk that serves through a rebuild votes before it has told of a removed bucket

Kind: wrong answer. Status: fixed. Found by: whoever attacked the fix for old disks that remove a recovered bucket.

## How it showed

In an attack on [the rule that a returned bucket takes no write before its return is noted](an-old-disk-removes-a-recovered-bucket.md). Two members are cut off while the registry is rebuilt from folders that still have a removed bucket.
They return, and get their votes back before the map has heard of the removal. The bucket is read as if it were in no doubt, though they have dropped its tombstones.

## Cause

A disk gives the map its catalog before it opens. One that was open already did so in the background, and nothing waited for that.

## Fix

A disk that opened before the last rebuild gives the map its catalog before each round by which it could get a vote.

## Test

`a_disk_that_serves_through_a_rebuild_does_not_vote_before_it_has_told_of_a_removal`, in `crates/sim/tests/cluster/returning_buckets.rs`.
The rule under attack held for small, streamed and conditional puts, deletes and uploads: `no_kind_of_write_is_acknowledged_while_the_return_is_not_ratified`.

## Cost

Such a disk reads its catalog before each catch-up, until it next opens.
