# Checking the promises of 0.3.0

A tester who wrote none of the code ran an optimized build of commit 1065c91b on real processes, each cluster in a network namespace of its own. Part of it was [repeated later](#repeated-on-commit-dd51e15c).
The clients never retried behind the judge's back. A kill acted as a power cut, but in the upgrade. The disks were files in memory, and the machine's load average was 80 to 160 on 32 cores, so no time here is a measurement.

**No write was lost, and no S3 request got a wrong answer. `import` and `compare` each gave one.**

## What was found

1. **[`import` and `compare` put a marker in the wrong place.](bugs/an-import-swaps-a-marker-and-a-put.md)** They sorted each page of a listing by date, for stores that list markers apart. A marker that races a put as a second ends can be dated before the version beneath it.
   The import then wrote that key's history in another order and exited with 0, and `compare` called two equal sites `misplaced`. `a_second_site_gets_whole_histories` failed so by chance.
   Racing writes alone did not repeat it, in 120 keys. With pauses of up to 150 ms, one key of 160 was hit. Commit a8cc65fa mends it: in two runs after that, four such pairs kept their order.
2. **Under a load that saturates it, a cluster is seldom whole.** With 600 clients in a closed loop on three nodes, stragglers were marked behind as fast as they caught up, at three epochs a second. `/health/whole` did not pass in 240 s after one power cut of four, nor in 400 s after a wipe.
   The rebuild itself ended, and the cluster was whole once the load stopped. It was not tried on idle cores, nor without flash.
3. **[A backup of 0.1.0](bugs/a-backup-of-0-1-0-diverges.md) still diverges,** as the known issues say. The runbook's remedy served all 90 objects.

## What held

| Promise | What was done | Counts |
|---|---|---|
| P1 to P6, L, S, locks, quotas | The outside check of the review of commit fa590a3d, unchanged, with its 19 rules. Here and in the next two rows, every episode was played at least once. | 661,320 requests, 435 faults |
| The same with `memory_snapshots = true` | Its nine profiles that restore machines. Where it demands reads from one disk, the copy forbids them. | 675,219 requests, 377 faults |
| The same with the log on flash | All eleven profiles. Rot, failing I/O and roll-backs hit the platter, the flash or both. | 742,539 requests, 447 faults |
| An upgrade fails no request | Five nodes of 13063706 by [the guide](../docs/upgrading.md), then `raise-level`, then logs on flash. Clients left a node only once `/health/ready` failed. One run went forward, back and forward. One said `true`, and had two kills and two replaced disks while the builds were mixed; there clients left a node before it was killed. | 79,850 requests, none failed. 1,536 recorded answers were the same in 11 comparisons. |
| No event is missed or false | Two runs of five nodes with flash, lanes, encryption, events and two second sites at once. Nodes were killed, paused, cut off, wiped, robbed of their flash and rebuilt. The webhook refused, hung and hung up. | 4,626 acknowledged writes, 6,836 events, 44 kills |
| 99% come within a second | 30 s with no fault, in each of those runs | p99 0.28 and 0.35 s, of 471 and 257 writes |
| Two sites converge | The same runs. The second Cairn had faults too, and it and MinIO were down for 25 s and cut off for 15 s. Each key had one writer. | Order, bytes, tags and holds of 1,662 versions at Cairn and 913 at MinIO |
| No plaintext is stored | The same runs, with four rotations. Every file of both clusters was searched for a mark in the bodies and for the client's key, also just after a power cut. | Nothing in 11 GiB. The mark of unencrypted bodies was found on disks, flash logs and caches. |
| Encrypted objects and lanes are right | The same runs: SSE-S3, a default with folders' keys, and SSE-C | 8,208 reads, 1,811 of them ranges and 90 parts; 392 copies; 592 listings |
| An import compares equal | From MinIO under 1,208 writes, while Cairn's nodes failed | 21 kills of the import; 636 versions and 127 markers, with tags, locks, dates and the map of ids |
| A right that is taken ends at once | A bucket's and a key's `Deny`, a key's `Allow`, a prefix, a public prefix, a public access block and a named token, used through every node under those faults | 56 takings. None of 6,747 later uses worked, nor any of 2,068 of what was never given. |
| Garbage collection and power cuts at 85%, with the log on flash | 600 clients, and four double power cuts. `check-disk` read each disk alone, as its peers could hide damage. | 147,352 writes, 11 GiB moved, no damage in 12 checks |
| A rebuild copies nothing stale, with the log on flash | A disk was wiped, and killed in its rebuild, under that load. It then served all 8,416 keys alone. | 229,746 more writes |
| The README's first steps | `cairn dev`, its printed line and the AWS CLI, also with a node killed | |

The repository's own tests were run for what they cover already: policies, intruders and the threat model, revocations, tokens, fair shares, encryption and master keys, events, the runbook for a lost site, the log on flash,
the data of earlier releases, and `nothing_stale_or_torn_outlives_twenty_thousand_unflushed_writes_to_flash`. All passed, but as said above and below.
The scene `a_full_disk_with_its_log_on_flash_is_rebuilt_under_overwrites_deletes_and_crashes` was stopped after 11 minutes, with no verdict.

## The review's scripts

Of the 75 for lost data, security and hangs, 72 pass unchanged. Three fail or cannot run, and a copy of each passes. Nobody else has read those copies.

| Script | Why | Its copy |
|---|---|---|
| A disputed, locked version | The runbook has changed. | Runs `settle-disputes keep`, and also demands each version's id, bytes and lock |
| Restoring a folder twice | The Python tool is gone. | Runs `cairn restore`, and also fails on any duplicate or wrong exit status |
| A backup of 0.1.0 | Cairn will not presume one history. | Gives the operator's word, as the runbook says, and reads 40 more objects. **It asks less than the original,** which wants no such step. |

## False alarms

- With the log on flash, 17 writes were acknowledged while "only one node could flush". The check had made only the platters fail, and flash has a control file of its own. With both failing, the same seed held.
- Six of eight fault tests of flash and events failed in an unoptimized build, with 503s or a wait that ran out, and no wrong answer. Nodes took 4 s to start. With the optimized build in its place, the same tests passed.

## Repeated on commit dd51e15c

The upgrade (50,133 requests, none failed), one run of events, sites and encryption (p99 0.24 s), the import and the rights all held.
So did four profiles of the outside check on a new seed: two with the log on flash, one with `true` and one with `false`, in 297,302 requests and 142 faults.

## Not tried

Real drives, TLS and balancers, a real etcd beside events or a second site, racing writers of one key while a second site fails, events of expiry, fair shares under faults, and `cargo xtask audit`, which knows none of this release's features.
