# Attacking the front door

An independent check of [the new guard](ignoring-what-s3-ignores.md), [date marks](a-bound-on-dates-marks-an-object.md), [tags on buckets](a-home-for-bucket-settings.md) and [ambiguous settings](refusing-what-is-ambiguous.md), on real nodes.

## What broke

Each has a test that failed on the build before its fix.

| Input | What came of it | Now |
|---|---|---|
| Disks of 256 MiB are filled, and one key gives 85 buckets the most tags that S3 allows | **After a restart no disk served.** Gets, deletes and DeleteBucketTagging all got 503, so nothing could make room | All tags together are limited: see below |
| A node misses a change of tags, which then rots on both others | A get counted the earlier tags | It gives no count |
| `DELETE /bucket/key?UploadId=1` or `?VersionId=1`, as boto3 spells its arguments | The object was deleted | 501 |
| `If-None-Match: %2A`, or an ETag with `&quot;`, on a write | It matched nothing, so the object was replaced | 400. A bare word still counts as an ETag, as Ceph's s3-tests send one |
| `Transfer-Encoding: gzip, chunked` | The compressed bytes were stored as the object | 501 |
| A wrong checksum in HTTP's own trailer, with no `x-amz-trailer` | It was dropped | 501 |
| A second CreateBucket outside `us-east-1` | 200. By its source, OpenTofu's provider looks for the bucket first only in that region, and elsewhere relies on the 409 not to adopt one | 409 |

## The limit on tags

A disk writes its catalog however full it is, and tags made that large. The disks stood at 239 MiB of a capacity of 219.

| Option | |
|---|---|
| A full disk leaves tags out | A change that was acknowledged could then be lost with the registry. Not built |
| The S3 node checks before it proposes | One key may send 3 MiB at once, and all would pass the check. Not built |
| A rule of the map: all kept settings take at most 1/2048 of the smallest disk, or 64 KiB | Built. They count five times, and twice while they are replaced: 0.5% of the disk, where its capacity leaves 1% spare |

That is 4 MiB with disks of 8 GiB, and 512 MiB with 1 TiB. On small disks one key can use the limit up for all. Buckets' names are still outside it, and that case was not tried.
A wrong guess: a disk keeps a removed bucket's tags while it has keys of it, so tagging and removing 100 buckets should get round the limit. It did not, as a removal starts a sweep at once. While a partition is in doubt it might.

## What held

- **All 119 operations of botocore 1.45.15's model**, and each header and parameter of those that succeed, one at a time. Those that were accepted and not acted on are the payer, the bypass of governance, optional attributes, the directive for annotations, the skipping of a destination's validation, and values that already hold.
- **Links of both versions**, with parameters and headers added. None changed what was done. Version 2 does not sign `If-*`, `?legal-hold` or `?retention`, so the holder of such a link can leave them out: no server can tell.
- **Puts without a length are charged.** With 128 MiB for clients, 60 puts of 15 MiB at once took a node to 232 MiB, where declared ones took it to 138. Eight passed and the rest got `SlowDown`. While 60 stalled, another put took 0.08 s.
- **Date marks.** Three nodes ran under libfaketime, with clocks that jumped by up to 8 days, tables that overflowed, kills, remade buckets and every kind of write. In three runs, earlier objects' dates were sent 11,840 times, and 2,229 of those got `AmbiguousDate`. None got 304 or passed, but within the second that two writes may share.
  The same script got 548 false 304s from d2576b7, on one of two seeds. Two earlier runs made no marks, as the keys' own dates were the latest in the tables. One of them reported a 304 that was the script's fault: it timed a change of tags from the end of the put before it, and not from its start.
- **Right clocks** marked none of 6,500 objects that were asked about, and no put took over 0.32 s. But the machine gave under 800 deletes a second, too few to crowd out a current date. Only the simulator's scene covers that.
- **The durations and sizes in the manual of d2576b7** all have forms that are still accepted. Zones and unsafe sectors were checked only by reading.

## Tests that their authors had changed

- The random scene of date marks allows a shared date if the later write began within a second of the earlier one's answer. That is what is promised.
- The scene of a date that is crowded out as the clocks reach it had gained a step when it stopped being a known issue. It now runs with and without that step.
- The refusals that were taken out of the tests of S3 are of requests that are now carried out, and other tests demand their results.
