# Moving in

The review of commit 13063706 moved a versioned MinIO bucket with `mc mirror`, rclone, `mc batch` and MinIO's replication. None brought the old versions.
Commit 7bd63bcb had an unreleased `cairn import` that copied only current objects. Its client, its streaming copy and its checks of bytes were kept. What decides was written anew.

## Who else may write

| Option | Outcome |
|---|---|
| The application may use Cairn during the import, as in 7bd63bcb | To every condition of S3 a marker is no object, so that took a header of our own, judged by the coordinator. Its conditional puts halved the rate of small objects (770 to 890 a second against 1,570 to 1,640). And old versions cannot be put beneath an application's new one. |
| **The import has the new bucket to itself** | Chosen. Puts are plain. A version that the state file does not know stops the work on its key. A write between the listing and the copy is not noticed in that run, and without versioning it is lost. |

## Replaying a history

The source's and the destination's listings are walked side by side. So every run checks what the destination has, at one request for 1,000 versions. There is no cursor: a run that skipped keys would seem to have caught up.
A store adds versions only at the top. From the first version that is missing on, all are written, and then the copies that are out of place are deleted. One rule thus covers new versions, versions that a listing missed, and repeated writes.
A copy whose original is gone is deleted only with `--delete`, and only after the source has said `NoSuchVersion`.

A mark in the metadata cannot tell a copy from another write: markers have none, and applications carry metadata along. So the state file (`redb`) has a row for each write, flushed before it is sent, with a digest of the object.
Each row that got no answer accounts for at most one unknown version that is like it. One record for a whole key would have been rewritten for each of its versions.

The first design sent each lock with its put, and passed the test with kills. But a put that shows only after its repetition would have left two copies under compliance for good.
So such a copy is written under governance, recorded as the one to keep, and then locked. A version that the source shows late beneath a locked one still cannot be mended. The run says so.

## Dates and ids

Keeping either as such needs a new kind of write beneath newer ones, in the protocol. So the date goes into the metadata, and both go into the map, which also has the markers' dates.

## What a version costs

The get, the tags and any lock are read side by side. Then come a shared flush, the put, and another shared flush, with 128 keys under way. 7bd63bcb made four requests in turn.
Tags and locks are always asked for, as Amazon leaves their headers out for a key that lacks the right. **No rate was measured**, as the machine was too busy. In 7bd63bcb, large objects reached 91% of the slower side, and small ones 22 to 34%.

A listing does not show that tags or a lock have changed. So a run compares them by default, and `--quick` is the option: an exit status of 0 should mean equal.

## Against MinIO

`xtask` installs nothing from conda-forge, so the tests in `moving_in.py` take a second Cairn as their source. They take any store whose endpoint and key are in the file that `CAIRN_OLD_CLUSTER` names.
They were run so against MinIO RELEASE.2025-01-20, on loopback.

- `Live`: 40 keys with versions, markers, tags and all three kinds of lock, and an upload in parts, under 99 puts, deletes and changes of tags and holds. The import was killed three times. All 150 versions and markers then compared equal through boto3, in order, and the map paired them.
- `Failing` passed, and six tests of `Copying`. Those of odd keys, of encryption, of full metadata and of refused destinations were not run. That of pages cannot be set up, as MinIO makes no marker for an absent key.
- In its place, 1,187 versions and markers over two pages, with keys such as `d/x`, `d-b` and `e/`, compared equal.

## The Python tools

`cairn restore` replaces `restore_folder.py`. It moves bytes through its own machine, and so keeps parts and has no limit of 5 GiB. Its conditions are S3's, as the script's were. Restoring into another bucket, which 7bd63bcb had, was left out.
`copy_cluster.py` stays for commit 8f6f3dc, as it makes all of a cluster's buckets with their ACLs and CORS rules.

## What is left

- A large object starts again after a kill. The listing is sequential, and a key's history is held in memory.
- If the state file is lost, the import must start in an empty bucket.
- Nothing above 1,187 versions was tried, nor TLS, nor Amazon itself.
