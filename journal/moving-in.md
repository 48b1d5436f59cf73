# Moving in, and restoring as of a time

Nothing helped an archive move in, and the script that restored a folder worked only in place and up to 5 GiB. `cairn import` and `cairn restore` share
one copy, in `crates/transfer`. A continuous second site was not built. `tools/copy_cluster.py` stays, as it also copies ACLs, CORS rules and the checksums of parts.

## Never reviving a deleted object

The first guess was that versioning and `If-None-Match: *` are enough. They are not: to every condition of S3, a delete marker is no object.
So a delete that lands between the importer's look and its put is covered. The options were weighed by argument:

| Option | Outcome |
|---|---|
| List the key's versions after each put, and delete the copy if it covers a marker | The deleted object shows for a moment, or after a kill until the next run. Each listing asks every disk. |
| Store copies under the lowest id, as an earlier study proposed | A new kind of write. |
| Refuse every destination that is in use | Safe. It is what `--idle` amounts to. |
| **`x-cairn-if-version`**, which names the newest version or marker | Chosen. The coordinator judges it where it judges `If-Match`. No message or stored byte changes. |

A conditional write stands directly above the version that it read, so a plain delete that overlaps it ends up on top, and an earlier one fails it.
The marker must last, so versioning and the lifecycle rules are checked at the start and for each page. Each endpoint is probed, since another store may ignore the header.

## Telling a copy from an application's write

Dates need two stores' clocks to agree, and miss a change between the get and the put. A mark in the metadata changes the object, and applications carry it along when they copy.
So a state file (`redb`) records each copy's version id. The digest of an object is flushed there before the object is sent, so a killed run knows its own writes.
The file took 6.4 to 8.3 MB for 20,000 keys. There is no cursor: a run that skipped the keys before one would seem to have caught up, and would not have.

## Trials against other stores

1,115 objects, with odd keys, empty bodies and uploads in parts, were imported, caught up and restored as of a time, from Ceph 16 and from SeaweedFS 4.48 (which refused one key).
The odd ones and a sample, about 25 in all, were compared with boto3.

- This Ceph hides its parts. One object with uneven parts got another ETag, and the same bytes. Parts of 8 MiB were guessed.
- SeaweedFS serves `a//b` and `/lead`, but the copies did not have those names. It seems to list them normalized.
- Both were refused as a destination without `--idle`, and restored in place with it.
- A test with cut answers found that a cut error document was not retried. That is fixed.

## Speed

From SeaweedFS to three nodes with one disk each, on loopback, in the dev profile. The 32 cores had a load of 65 to 80 from other work, so these are rough.
Each side's own rate is from 4 s of `cairn bench`. Three rounds:

| | 20,000 of 16 KiB, objects/s | 24 of 32 MiB in parts, MB/s |
|---|---|---|
| Gets at the source | 7,958, 7,380, 10,291 | 4,320, 6,711, 4,245 |
| Plain puts at the destination | 4,621, 8,988, 7,049 | 403, 503, 495 |
| `import --idle --no-tags` | 2,200, 1,790, 2,590 | |
| `import --idle` | 1,570, 1,590, 1,640 | 445, 559, 453 |
| `import` | 890, 810, 770 | 451, 550, 465 |
| Again, with nothing to copy | 20,000 to 29,000 | |

Large objects reach 91% or more of the slower side. **Small ones miss the target of 80%: 22 to 34% with `--idle`, and 11 to 19% without.** Each takes four requests and two shared flushes
in turn, and a conditional put takes ten round trips. Which of these matters most was not found out.

Single runs with `--idle`, at a load of 110 or more: the small objects took 13.5 s, 21.9 s with the state file in memory, and 8.0 s with `--jobs 512`. The peak of memory was 56 to 59 MiB, and 111 MiB with 512 jobs.
A restore into another bucket of the same cluster made 650 small objects/s and 204 MB/s, with no baseline beside it.

## What is left

- If a run dies with a put unanswered, and an application then writes the same bytes, headers and tags, that write is taken for the copy. A change at the source then covers it.
- A change of tags makes no version, so one that races with an overwrite stays on the older version.
- A large object starts again after a kill. The listing is sequential, and each run begins it anew.
- Nothing above 20,000 keys or 32 MiB was tried, nor TLS, nor Amazon itself.
- The tests of races and kills were not run against a build without their guards.
