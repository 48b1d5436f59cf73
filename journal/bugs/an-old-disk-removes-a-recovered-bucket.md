# An old disk removes a bucket that has come back, with what was written to it since

Kind: lost data. Status: fixed.

## How it showed

By reading, and then on 24 seeds of 24. A bucket is removed, comes back with a restored registry, and takes a put. Then the registry and the nodes' folders go back to before its creation.
A disk that knows of the removal and not of the return is the first to open. The bucket was gone, and the put with it.

## Cause

The disks' [catalogs](../buckets-on-the-disks.md) were meant to merge in any order. But a map that had heard "removed" took "came back" for old news, as nothing said which was later.

## Fix

The map and the disks count how often a bucket was removed after it had come back. A disk that has the bucket as back, and knows of as many such removals as the map, revives it
(`Map::revivals`). It does so before it serves, and before it drops any of the bucket's keys.

Not covered: a disk notes the return in the background, so for a moment it may take writes and not yet know. Nor is a bucket revived if a client has taken the name `NAME-recovered-ID`.

## Test

`an_old_disk_does_not_remove_a_bucket_that_has_come_back_and_been_written_to` in `catalogs.rs`, and `only_a_catalog_from_after_the_last_removal_revives_a_bucket`.

## Cost

The map's format and the catalog's have one more kind of count, which stays for good. A second removal takes each disk one more flush.
An earlier release did not count it, so a disk that was away for that removal brings the bucket back, private and in doubt.
