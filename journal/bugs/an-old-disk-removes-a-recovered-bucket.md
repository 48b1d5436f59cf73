# An old disk removes a bucket that has come back, with what was written to it since

Kind: lost data. Status: partly fixed.

## How it showed

By reading, and then on 24 seeds of 24. A bucket is removed, comes back with a restored registry, and takes a put. Then the registry and the nodes' folders go back to before its creation.
A disk that knows of the removal and not of the return is the first to open. The bucket was gone, and the put with it.

## Cause

The disks' [catalogs](../buckets-on-the-disks.md) were meant to merge in any order. But a map that had heard "removed" took "came back" for old news, as nothing said which was later.

## Fix

The map and the disks count how often a bucket was removed after it had come back. A disk that has the bucket as back, and knows of as many such removals as the map, revives it
(`Map::revivals`). It does so before it serves, and before it drops any of the bucket's keys.

Attacked: it was [not revived if a client had taken its name](a-recovered-name-is-taken.md).

## Test

`an_old_disk_does_not_remove_a_bucket_that_has_come_back_and_been_written_to` in `catalogs.rs`, and `only_a_catalog_from_after_the_last_removal_revives_a_bucket`.

## Cost

The map's format and the catalog's have one more kind of count, which stays for good. A second removal takes each disk one more flush.
An earlier release did not count it, so a disk that was away for that removal brings the bucket back, private and in doubt.

## What is left

A disk notes the return in the background, once that is ratified, but takes writes before. If every node stops in between, no disk can say that the removal is outdated,
and the bucket is lost as above. Staged by holding back the ratification, on 24 seeds of 24: `known_issue_an_old_disk_removes_a_bucket_whose_return_no_disk_has_noted`.

No fix has been tried. A disk could hold each write to a bucket in doubt until it has flushed the doubt and forgotten the removal, as it does for the entry of a new bucket.
