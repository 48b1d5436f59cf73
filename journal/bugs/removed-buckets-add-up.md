# A key that creates and removes buckets makes the map grow without end

Kind: security. Status: open.

## How it showed

By reading. No input should make a node grow without bound, but the map and each disk's catalog keep the id of every bucket that was ever removed.
Changes are [paced](an-owner-fills-etcd.md), and get dearer with the map's size. A key that did nothing else would add about 7 MB in a day and 140 MB in a year (by arithmetic).

## Cause

A disk that comes back with keys of a bucket that the map lacks must know why. If the bucket was removed, the keys are swept. If the registry was restored from before its creation, they may be the last copies.
Only the id tells the two apart, and a disk may come back from a backup of any age.

## What was tried

No fix was built. To keep only the highest id would not do, as two histories of the map may have counted equally far. To drop old ids would bring removed buckets back. A limit on removals would
be safe, but would in the end refuse honest clients for good. The [counts of withdrawals](a-withdrawn-right-returns.md), which grew in the same way, now go with their bucket.

## Test

`known_issue_the_map_grows_with_each_bucket_that_is_removed`.
