# Attacking versions

An independent check of [versioning](a-register-for-each-version.md), on real processes with a development build and its own record and judge. Those scripts are not in the repository, and were not tried on planted faults.

## What broke

Each has a test through S3 that failed before its fix.

| Fault | How it was found | Fix |
|---|---|---|
| A page of versions ended with the null version, which was then replaced, or deleted and its tombstone dropped (after 8 s, with `seal_every = 2s`). The next page listed the key's newest versions again. A script that keeps the first few of each key would delete those for good. | A comment admitted it, and the simulator's client removed such repeats before its check. | `NextVersionIdMarker` is the null version's position. The simulator pages in the same way, and forgives no repeat. A client that sends `null` by itself may still get repeats. |
| A key that had been demoted from `owner` to `write` destroyed a version, with a batch or a put whose body it had held back. | The check after a body demands only the operation's own right. | Ownership is looked up when it is used. |
| A writer's `versionId=null` that met the enabling got 503, but had hidden the *current* version or erased its tags. | The author had pointed at it. A held-back body stages it. | The write gives up before it commits. |

## What held

| Tried | Size |
|---|---|
| One client for each of five buckets, against an exact model: every kind of write, conditions, tags, changes of mode, a `write` key, and forged and foreign ids. Listings had pages of 1 to 1,000, delimiters, grouping, and names with a zero byte, of 1,024 bytes, or that begin another. The faults were the audit's, in some runs with clocks 5 minutes off. | 105,000 requests, 4,011 listings, 43 episodes of faults |
| The same while the registry was restored six times, and rebuilt | 33,000 requests, 159 changes of mode |
| Six clients on shared keys under faults: puts, deletes by id, and a conditional counter | 48,000 requests, 16 episodes |
| A writer's eight kinds of request at a node that had been cut off during changes of mode | 160 requests; no version was harmed, and no bucket with only a marker was removed |
| A killed cluster of 0.1.0, with tags and an open upload, upgraded and then given versions | 11 kinds of change; bytes and tags were right, also after a restart |

## What is left

- One of 292 fresh simulated runs with versions got stuck, with no wrong answer: `cairn-sim cluster --versions always --seed 538426668259462`, at 80b98859. A delete by id was answered `Overloaded` for 120 s.
  With `behind_after` at 1 ms and disks of up to 100 ms, each try of its claim seems to mark a member behind, and so ends its own epoch. It is not mended, and has no test.
  On real processes with one hard disk slowed 10 to 100 times, all of 150 such deletes succeeded.
- A batch of 1,000 versions of one key took 37.5 s with `--disk-profile hdd` and no other client. boto3 waits 60 s, so the manual advises smaller batches.
- A get at a node that has yet to hear of the enabling may leave out `x-amz-version-id: null`.
- From reading only: a second run of `restore_folder.py` copies overwritten objects once more.

## The tests and oracles

- `with_boto3.py` and `extras.py` are as strict as before. What they no longer refuse is checked in `versioning.py`.
- The audit passes all of an unversioned record to the old judge. But neither judge followed a null version beneath a newer one, so the loss of every object from before versioning would have passed. The scenarios now demand 100 of those at the end.
- In the simulator's model, a delete by id that finds nothing need not end a failed write. `docs/promises.md` now says so.
- Its excuse for a lost change of mode does not ask that the registry and all drives had lost it *at the same time*. No run has used that excuse.
