# A key that creates and removes buckets makes the map grow without end

Kind: security. Status: partly fixed. Found by: not recorded.

## How it showed

By reading. No input should make a node grow without bound, but the map and each disk's catalog keep the id of every bucket that was ever removed.
Changes are [paced](an-owner-fills-etcd.md), and get dearer with the map's size. A key that did nothing else would add about 7 MB in a day and 140 MB in a year (by arithmetic).

## Cause

A disk that comes back with keys of a bucket that the map lacks must know why. If the bucket was removed, the keys are swept. If the registry was restored from before its creation, they may be the last copies.
Only the id tells the two apart, and a disk may come back from a backup of any age.

## Fix

The map counts the buckets that each key has created. After 262,144 the key gets `400 TooManyBuckets`, until an operator runs `may-create-buckets ID true` again. So one key leaves about 2 MiB at most.
Creations are counted, and not removals, so that a key can always remove what it has. The [counts of withdrawals](a-withdrawn-right-returns.md), which grew in the same way, go with their bucket.

## Test

`a_key_that_creates_and_removes_buckets_is_stopped_until_it_is_allowed_again` in `map_changes.rs`.

Attacked: it had no test over HTTP. `a_key_that_has_created_too_many_buckets_is_refused_until_it_is_allowed_again` starts real nodes on a map in which the count is nearly used up.

## Cost

An honest key that creates 100 buckets a day needs an operator after seven years. The map has one more count for each key, which starts at the upgrade, and goes back with a restored registry.

## What is left

The ids still add up over all keys and all that operators allow: `known_issue_the_map_grows_with_each_bucket_that_is_removed`.

No map of a fixed size can do without them. It must tell an id that it removed from one that another history gave out, and the two differ only in 32 bits of hash. These designs fell to reasoning, and were not built:

| | Why not |
|---|---|
| Keep only the highest id, or merge old ids into ranges. | A range also covers the buckets of a history that counted equally far. They would be erased. |
| The same, but take a range for an [unsure removal](an-old-disk-removes-a-recovered-bucket.md). | Nothing is erased. But such a bucket loses its name and its readers, or is gone if it is empty. And a disk that was merely away brings removed buckets back. |
| Drop an id once every disk has swept it. | An image of a disk, or of the registry, brings the bucket back under its own name, with deleted objects. |
| Give successive buckets one low half, so that ranges are exact. | Two histories could give one id to two buckets, and one owner would see the other's objects. |

To keep the ids as replicated keys, outside the map, would be exact. But a disk needs the answer before it serves, when no quorum may exist.
