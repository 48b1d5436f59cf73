# Object Lock

## The problem

With [versioning](a-register-for-each-version.md) a `write` key can destroy no history, but an `owner` key can destroy all of it. Records that must be kept by law, and backups that must outlast a stolen key, need more.
An earlier study proposed to make a change of the lock a claim, as a delete by id already is. It had modelled holds, and no dates. The options below that lost were reasoned about, and not built.

## Where the lock is kept

| Place | Why not, or why |
|---|---|
| The version's metadata, as the study had it | Each delete by id would read a disk, and the cluster would have to decode the frontend's record. A version that has rotted would have no known lock. |
| A register of its own | A put and its lock would be two writes, and a restored disk could bring one without the other. Tags [had that trouble](object-tags.md). |
| **The extension of its index entry** | It comes with the version in every answer, copy and hand-over. A retention takes 10 bytes there, and a version without a lock none. |

So a delete does not ask the map whether there is a lock, and an old map cannot mislead it.

## The rules

Each is a `Rule`, with a scene that passes on 24 seeds and breaks a lock without it.

| Rule | Without it |
|---|---|
| `LocksAreReadUnderTheClaim` | A delete that looked before its turn passes a hold that came meanwhile. |
| `UnchangedLocksAreWritten` | A bypass fails, with its claim still on its way. The same retention is set again, and acknowledged with no write. The next claim finishes the delete. |
| `RetentionByClusterTime` | One node whose clock is ahead ends a compliance retention. |
| `BucketLocksFence` | A node with an old map acknowledges a version without the new default. |
| `LocksKeepVersioning` | Versioning is suspended, and a plain put replaces a locked null version. |

Other scenes show that locks also need `Claims`, `ConfirmedClaims`, `SettleBeforeConditions` and `Catalogs`. The null version is the hard case: a put or delete that failed before there was versioning can still replace it. So a change of the lock settles those first.

## Other choices

- **The coordinator adds the default**, after the write has found its epoch. The frontend's map may be old. A change of the default counts as a change of mode, which reuses the fence, the barrier and the flush to each catalog. The price is a 503 for writes that meet it.
- **A bucket is created with its lock in one change.** In three, a client that repeats a failed creation would be told that it has the bucket, without the lock.
- **A lock that a disk recalls enables versioning**, even if a restored map has since acknowledged a suspension.
- **`x-cairn-lift-legal-hold`.** Turning a hold off rewrites the version, which fails if it has no good copy, is disputed, or its disks are full. It could then never be deleted. The header does both in one claim, and gives an owner no new power.
  S3's bypass header does not do that, as tools send it with every delete.
- **A writer may extend the lock of an old version by its id**, though it may not tag one. Backup tools renew their locks so.
- **Lifecycle rules** get their tombstones from the same function as clients' deletes, and the guard is in that. They bypass nothing.
- **`Content-MD5` is not demanded** with a lock, as it is by S3.
- No command of the operator removes a bucket or a version, so none needed a guard.

## The checks

- **The model** of conditional writes has two more requests, to hold and to release. It searched 8.4 million states in four settings, with failed writes, restarts, seals and hand-overs. It fails without either of the first two rules.
- **Random runs** race deletes against changes of the lock, and `crates/model/src/lock.rs` judges them. 1,600 `cluster` seeds had 855 races that the lock won, and 1,320 that the delete won. No lock was broken there, or in 1,000 each of `swarm`, `restores` and `forks`.
  One of the last [got stuck](bugs/a-lost-disk-is-overwritten-while-it-hands-over.md), for an older reason. Only a scene and the tests through S3 check that a new version gets the default.
- **On real processes**, with a script that is not in the repository, 3,094 holds raced deletes while a node lost power 19 times. All 1,027 that were acknowledged held afterwards.
- **Ceph's s3-tests**, commit 5b39871, unchanged: **all 39 tests of locks pass**. So do 42 of the 52 of versioning, and the other ten fail [as before](versioning-through-s3.md#cephs-s3-tests):
  two give an object its own ACL, one needed lifecycle rules, one wants `x-amz-delete-marker: false`, and six hold a condition against a delete marker.

Two scenes first proved nothing. In one the delete kept its turn until it had timed out, so nothing raced. In the other a failed write waited 20 s for its error, and had spread by then.

## What it costs

A put and a get take the same calls, flushes and reads with a lock as without (`tests/version_costs.rs`). A delete of a version with a retention asks up to four other clocks, unless it bypasses that.
A put in a versioned bucket looks the default up in memory, and one in an unversioned bucket does not.

These are medians in ms, with boto3 and a development build on three nodes. The machine was badly overloaded, so they show only that nothing but the put grows with size.

| | 4 KiB, 100 runs | 256 MiB, 3 runs |
|---|---|---|
| A put, without and with a default retention | 17.7, 16.6 | 2,415, 2,275 |
| A change of tags, and one of the lock | 28.8, 28.2 | 43.6, 42.8 |
| A delete by id, without a lock and with a bypass | 40.1, 31.6 | 39.6, 38.8 |
| A refused delete | 13.2 | 14.6 |

## What is left

- A default counts from the version's date. If most clocks that a put hears are ahead, or its name has a date in the future, the retention is that much too long.
- If most clocks are ahead, retentions end early. The study's check against the monotonic clock is not built: it would not outlast a restart.
- An export from a stopped disk leaves locks out, and `audit/` sends none.
