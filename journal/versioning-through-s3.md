# Versioning through S3

## The problem

Any key that could upload could destroy every object for good. Versions help only if such a key cannot destroy them too. S3 has a permission for each operation, and Cairn has three rights, so each way to lose history had to be found.

| Way | What was done |
|---|---|
| A delete by id, alone or in a batch, `null` included | It takes `owner`. |
| `versionId=null` at a node that has yet to hear of the enabling | For a writer it is passed on as a plain delete, which [gives up](attacking-versions.md) with 503 once it meets the new mode. |
| Changing an old version's tags | It takes `owner`. |
| A copy onto itself | It adds a version. |
| Suspending, or removing the bucket | They take `owner`, and a version or a marker keeps the bucket. |
| A write in a suspended bucket, which replaces the null version | Below. |

### The suspended bucket

An archive that enables versioning late has all its originals as null versions.

1. *Do as S3 does.* A writer then destroys an original that lies under newer versions.
2. *Let only owners write.* Suspending would stop every application.
3. *Refuse a writer only where the null version is not current.* Chosen. It costs such a writer one or two heads for each write, in suspended buckets only.

The first build of 3 checked the node's map just before the commit, and I guessed that the gap was too short to matter. Six writers against 40 suspensions destroyed the old version on the first run: a write takes the mode of the epoch in which it finds its place.
Now the check is part of the write's `Sender`, which the coordinator already asks after that step. A writer's request that meets a change of mode gets 503. It costs every write an allocation and up to three looks at the map, which was not measured apart.

### Public buckets

At Amazon `public-read` lets anybody list versions, but each object has its own ACL. Here it would have made every deleted photo public. So old versions take a key with a right of its own. A stranger may still name the current version by its id.

## Other choices

- **`s3s` writes all markers apart from the versions.** Dates have whole seconds, so a client could not put them in order again. The listing is therefore written by our own code. boto3 splits them too, so `tools/restore_folder.py` reads the order from the XML.
- **Restoring removes markers where it can**, as copies would double a folder's bytes. A recipe of two AWS CLI commands would stop at 1,000 objects, and undo no overwrite.
- **An export** would have written a marker as an empty file, and a superseded null version under the key's name. Only current versions go there now.
- **`cairn verify`** deletes only versions that have a later one above them, so its check of each key as a register stays as it was.

## Ceph's s3-tests

Commit 5b39871, unchanged, against `cairn dev`. The core tests pass as [before](ignoring-what-s3-ignores.md): 240 of 249, with the same nine failures. **Of the 52 tests of versioning, 42 pass.** Nothing was run against Amazon.

| Fails | Why |
|---|---|
| `versioned_object_acl`, `versioned_object_acl_no_version_specified` | They give one object another ACL than its bucket's. |
| `delete_marker_expiration` | It needs lifecycle rules. |
| `delete_marker_nonversioned` | It wants `x-amz-delete-marker: false` on a 404. Amazon's documents say that the header is then left out. |
| `delete_object_current_if_match` and `delete_objects_current_if_match`, each also with `_size` and `_last_modified_time` | They hold a condition against a delete marker, and want 412; the first also wants 204 where there is no object. To Cairn a marker is no object. The suite marks them as failing at Amazon. |

One more failed at first, and was mended: a conditional delete of a version that is gone got 404, so a retry looked like a failure.

## Other clients

The AWS CLI 1 (`sync`, `rm`, paged `list-object-versions`), rclone 1.73 (`--s3-versions`, `--s3-version-at`, `cleanup-hidden`, `purge`) and mc (`version`, `ls --versions`, `cp --rewind`, `undo`, `rm --versions`) worked unchanged. Both rewinds gave the bytes of a deleted folder.

## The audit

Deleting the current version uncovers another, so such a key is no register, and an exact search over lists of versions would be a second judge as large as the first. Instead each version is searched as a register of its own,
and the order that times, listings and reads imply must have no cycle. That is necessary, and not sufficient: it would pass two overlapping reads that disagree about when a version came or went, unless one names it.
Other keys never lose their current version, and get the exact judge as well. Each run must catch 15 kinds of forged answer.

| Seed | Seconds of faults | Requests, enabled | Requests, with the mode changing | Broken promises |
|---|---|---|---|---|
| 1 | 45 | 43,218 | 31,943 | 0 |
| 2 | 300 | 278,614 | 170,025 | 0 |
| 3 | 90 | 24,524 | 12,947 | 0 |

Seed 2 had 80 kills, 67 cuts, 10 wipes, 9 roll-backs and 3 drains, and 15,363 acknowledged deletes by id.

## Times

These are with boto3 and a development build, on three nodes with their disks in memory. The machine was overloaded, so they show only orders of size. Each figure is a median in ms, of three alternating runs.

| The key has | A get | ListObjects of its prefix |
|---|---|---|
| No versioning | 2.7, 1.5, 2.4 | 3.5, 2.0, 3.2 |
| 2 versions | 2.1, 2.0, 2.8 | 2.3, 2.0, 3.1 |
| 33,390 versions | 2.5, 2.7, 1.9 | 2.7, 3.5, 3.1 |

Under still more load, a key with 100,006 versions was read in 5.5 ms, and all of them were listed in 6.2 s. That run timed out before its comparisons.

A batch of 1,000 deletes by id takes 0.7 s over 1,000 keys, and 4.6 s on one key, whose claims run in turn. On hard disks the latter may outlast a client's timeout; that was not tried.
**Just after a key's newest 1,000 versions were deleted, a get of it took 26 ms**, as it must pass their tombstones.
