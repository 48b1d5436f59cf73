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

Attacked: it was [not revived if a client had taken its name](a-recovered-name-is-taken.md). And a disk noted the return in the background, but took writes before. If every node stopped in between,
no disk could say that the removal was outdated (24 seeds of 24). A disk now takes a write to a bucket in doubt only when its catalog is level with the map.

## Test

`an_old_disk_does_not_remove_a_bucket_that_has_come_back_and_been_written_to` in `catalogs.rs`, and `only_a_catalog_from_after_the_last_removal_revives_a_bucket`.
`a_bucket_that_has_come_back_takes_no_write_before_its_disks_have_noted_that` holds back the ratification, and cuts the power as soon as a put is acknowledged.

## Cost

The map's format and the catalog's have one more kind of count, which stays for good. A second removal takes each disk one more flush.
An earlier release did not count it, so a disk that was away for that removal brings the bucket back, private and in doubt.
After any change to the catalog, writes to a bucket in doubt wait until that is ratified and flushed, and fail if it cannot be. Other buckets do not wait.

## What is left

If every disk goes back to before the removal too, nothing knows that the bucket has returned, so there is nothing to note. If the map then goes back to before its creation, and an image with the removal opens first,
the bucket is lost as above: `known_issue_a_later_backup_of_a_disk_removes_a_bucket_that_came_back_with_every_disk`.

No fix has been tried for that. A disk with such a write looks like one that missed the deletes before the removal. It could revive the bucket whenever the map has the removal only from another disk,
but the map does not record where it has a removal from.
