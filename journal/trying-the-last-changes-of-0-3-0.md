# Trying the last changes of 0.3.0

A model that wrote none of the code followed the manual, read the changed checks, and tried the newest features on a release build of commit dd51e15c. Every cluster was a `cairn dev` of three nodes, with no TLS, and one had etcd. The scripts were not kept.

## A disk dies

The tester wrote down what would happen from the README and `docs/` alone. It then failed one disk and deleted another's file, under load. The account was right, the runbooks worked as written, and none of 4,256 requests failed. Three things were missing, and are now in the manual:

- A deleted file is rebuilt only after `cluster.rebuild_after`. A drive with errors was given up within 2 s.
- After the rebuild, `status` says "Whole", and the dead disk is only a warning.
- "Do nothing urgent" left out that the drive would be waited for after a power cut.

A file that was truncated to nothing still read as whole after 23 s of load. Writes to it succeed, so it is like bad sectors, and not like a death. No scrub was run on it.

## Changed checks

These were read, and not run.

| Change | Verdict |
|---|---|
| a7deed8d: a version's lapse is cached | As strict. All that is entered between two looks is deletes with no version, which give `first_lapse` no write. |
| 4e56b796: the finale accepts a day's leap | No assertion changed. In those runs the leap comes before the last reads, so healthy uploads may expire unread. |
| b9298053: the model of the senders | Stricter. No run forbids a needless cover of a key that was deleted by id. |
| 5ae05add: `accept-time` | Stricter, and the false word is still an expected failure. Random runs always say that the clocks were right, so only scenes and one test on processes try the other word. |
| f31388ee: the console's tests | As strict, but that `partitions?` takes either number. |
| 45f8faf5: a disk with no readable label may stay shut | A new excuse, so looser, but right and narrow. It covers any I/O error of that opening. Its test does not try the demand that one end was hit. |

Three scripts from the review of commit 13063706 were replaced.

| Script | Verdict |
|---|---|
| A disputed, locked version | Stricter: it also checks bytes, ids and locks. It settles by the new command. |
| Restoring a folder twice | Stricter: any duplicate or wrong exit status fails. |
| A backup of 0.1.0 | **It asks less:** the disks still diverge, and the operator must vouch for them, as the runbook says. Its control now vouches too, so it no longer shows that a newer backup needs no such word. It checks 40 more objects. The tester ran it, and the original's control, and both pass. |

a8cc65fa, which keeps a listing's order, is right for Cairn. It knows Cairn by the owner's id. So another store that has a user called `cairn`, and lists markers apart, would have its noncurrent markers misplaced. That was not run.

## What was found

**A cover can hide a live key at the second site.** A proxy between the sites held single requests:

1. A key's only version is deleted by id while its copy is on its way. The sender covers the copy with a marker, which is held up.
2. The key is put again, and copied.
3. The marker lands.

If its sender is still waiting, it removes the marker at once. If its connection was cut, the second site answers `NoSuchKey`, with an empty backlog. `compare` names the key, and `resync` mends it. Both cases went so in two runs of two.
That is the known limit of a late request, but it now reaches a key that never had a marker. The manual spoke only of an older version.

| Smaller, and left in the code | |
|---|---|
| A repeated `create-key` | It succeeds with another `--expires-in`, even a malformed one, or without `--create-buckets`. A malformed time, or a key that would end later than asked, has since been refused. |
| A token that is cut short | From 16 characters on it is taken, until the file is whole. The manual now says so. |
| An empty `CAIRN__ZONE` | `check-config` took it for no zone. An empty variable has since been refused. |
| The registry of `dev` | It drops the old secret though a node with a file of its own still shows that. No request failed. |

## What held

| Tried | |
|---|---|
| Token, secret and settings | Empty, missing, cut, UTF-16, open and wrong files were refused with a warning. A byte order mark, CRLF and mode 0640 were taken. |
| Two rotations of the secret, one with a node lagging | None of 7,182 requests failed, counting those during the bad files. |
| A rotation while etcd was paused | None of 2,774 requests failed. Repeats of `create-bucket` and `create-key` were answered meanwhile. |
| 26 settings in the environment | Each was taken or clearly refused. A node served under a host name. |
| `/health/live` | 200 with both peers dead and the registry paused |
| The console's restore | 16 odd names, also in a browser; parts, checksums, SSE-S3, tags and the null version. The copy gets the bucket's default retention. Of six that raced, one acted. |
| Keys and tokens | A key that the console narrowed or revoked was refused. A read-only token changed nothing by four methods on 26 paths. |
| `accept-time --clocks-were-behind` after a leap of three days | A lock of one day held 12 hours later, through two more acceptances, and had ended after 28. |

**A false alarm.** The first runs used a developer's working build, which took a wrong secret. Its source had an uncommitted change. Three other builds refused that secret, and every run was repeated on the release build.
