# Batches of deletes by id, and linked copies

Three processes with disks in memory, old and new in turns, on a shared machine with a load of 40 to 65. "Before" is a release build of fa590a3d, and "after" a development build of 60fa40fd. Each row rests on one change alone.

| Seconds | Before | After |
|---|---|---|
| DeleteObjects of 1,000 versions of one name, with a hard disk's timing | 34.5, 35.1, 35.9 | 0.52, 0.54, 0.52 |
| The same, of two | 0.074, 0.057, 0.066 | 0.044, 0.042, 0.044 |
| New metadata for 2 GiB | 6.6, 6.1, 5.4 | 0.026, 0.023, 0.034 |

## Deletes

Each version took a claim. A batch now uses [expiry's claim](expiring-objects.md#many-versions-in-one-claim) of up to 127, under a revision of the rules that is never withdrawn. A second kind of claim would have repeated that logic.
Earlier nodes would drop such a claim, so it waits for feature level 3. The null version, deletes with conditions, and partitions that are in doubt or have a nearly full member still take a claim each.

## Copies

A copy onto itself of over 1 MiB links the bytes, as a change of tags does. At first (60fa40fd) an object in parts was linked too, and so kept its ETag.
That differs from S3 and from 0.1.0, and [an independent check](checking-the-promises-for-the-release.md#the-history-check) failed on it. Such an object is copied again, so **its first change of metadata gains nothing**.
With versioning it still copies. Two versions would share chunks, which garbage collection was not checked for.

## Measured, and not changed

All of these used the release build of fa590a3d.

- **100,000 versions.** The median of 500 gets was 0.525 ms, against 0.533 for names with two. Puts took 1.743 against 1.748.
- **`archive` with versions is not shown to keep 90%.** Three clusters in memory ran side by side for 8 s, at a load of 100 to 130. Of the unversioned rate, the versioned one had 98, 114, 123 and 70%. With expiry running it had 76, 140, 106 and 86%,
  and for each core-second 67, 99, 89 and 70%. That is mostly noise. Four more rounds, at a load of over 500, gave 34 to 292%. Full hard disks were not measured again.
- **A folder at 1,800 disks** took 60, 54 and 63 ms of processor time, at a load of 32. The aim of 25 is missed, and nothing was tried.
- **Garbage collection and scrub pass over the index more than once a day.** By arithmetic, a full disk's weekly scrub takes 9 passes a day. Garbage collection takes one for about each 350,000 entries moved: 8 a day at the peak if half an entry moves for each put, and 66 if four do.
  At [the survey's 44 cpu-s](passes-over-the-index.md) for each, that is 1 to 4% of a core for each disk, in the background.
