# An independent check of the promises

Tests written by a system's authors share its authors' blind spots. So somebody who wrote none of Cairn listed its promises from the
documents, before reading any code or test, and wrote `audit/` to hold them against what clients send and get back while nodes fail.
The machine was very busy (a load of 130 to 200 on 32 cores), so answers were judged and times were not.

## What the documents promise

| Promise | Where | Judged as | Verdict |
|---|---|---|---|
| Acknowledged means flushed by two; readable while one of them survives | README | P1 | held |
| A lone survivor with no mark restores everything, with no operator | healing | P1 | held |
| A marked survivor gives errors, never old values or false 404s; the header and the operator get at what it has | healing, s3 | P1, P2 | held |
| New writes work in a doubted partition | healing | S | **not always**: finding 1 |
| Linearizable through any node; no mixed values, also for ranges, heads, slow readers, copies and multipart | README, replication | P2, P4 | held |
| A value that was read is never unread | replication | P2 | held |
| A delete never reverts, also once its tombstone is dropped | healing | P3 | held |
| A refusal did nothing (short body, wrong digest, a completion that lost to an abort); a 503 did all or nothing | s3 | P3 | held |
| An abort does not harm a completed object | replication | P1 | held |
| Damage is repaired or reported; never returned, nor taken for absence or an older value | README, store | P4 | held |
| A failed put that rots does not cost the value before it | replication | P1 | held |
| One replica acknowledges nothing and answers nothing | README, healing | P5 | held |
| Kills, pauses, partitions, old and empty disks cost only time | README | P6 | held within limit 2: finding 2 |
| The cluster becomes whole by itself, also through drains and rebuilds | operation | P6 | held |
| A restored registry is noticed, and is rebuilt from the nodes | registry | P6 | held, with informed nodes up |
| Listings show every acknowledged write and no acknowledged delete, or fail | README, s3 | L | held |
| A bucket goes only when empty; a node with an old map does not deny a new one | replication | L, P2 | held |
| Service with one node away, with the registry down, after a power cut that one never returns from | operation | S | held |
| Full disks say so, and still serve gets and deletes | store, s3 | S | held |

Listed and **not checked here**: every time (3 s without service, hedging, hours to rebuild), bounds on memory and space, etcd itself (the
audit uses the embedded registry), signatures, keys and TLS, conditional reads, zones and balance, and the expiry of uploads.

## What was run

Each run is random faults on three nodes and on five (26 kinds of episode; disks of 256 MiB; five clients a node, on hot keys, keys
that are written once, and objects of 1 to 12 MiB), and the staged scenarios, each on a fresh cluster.

| Commit | Seed | Random faults | Clusters | Requests | Kills, pauses, partitions, wipes, roll-backs | Wrong answers within the limits |
|---|---|---|---|---|---|---|
| 03213f1 | 2 | 420 s, 74 episodes | 17 | 431,745 | 102, 112, 54, 22, 13 | 0 |
| 5b97e2c | 2 | 300 s, 61 episodes | 21 | 264,034 | 98, 75, 83, 29, 12 | 0 |
| cb350c3 | 4 | 200 s, 44 episodes | 22 | 234,693 | 74, 52, 67, 27, 12 | 0 |

In the last, the nodes that were left running had moved 85 MiB to reclaim space, repaired 167 objects, written back 2,493 values and resumed
6 streams. That is a few hundred requests a second for each cluster, so races of microseconds are for the simulator to find.

## Can it say no?

Its search agrees with brute force on 6,000 made-up histories in each run, more than half of them wrong. Each clean record is tampered with in up
to eleven ways, and each lie must be caught. And Cairn was built with one rule switched off:

| Left out | Caught by | Keys with no order |
|---|---|---|
| Behind records | `two_are_wiped_after_writes_that_the_registry_never_heard_of` | 10 |
| Noticing old disks | `all_three_are_rolled_back_or_wiped` | 72 |
| No vote while unsynced | `a_roll_back_goes_unnoticed_and_the_other_holder_returns` | 72 |
| Joint quorums | `random_on_five`, in 100 s | 9 |
| Write-back | `puts_reach_only_one_disk` | 3 |
| The flush before an acknowledgement | `the_power_fails_and_takes_the_only_fast_disk` | 73 |

The last two **passed** 100 s of random faults, and their scenarios were written for that reason: a put seldom stops at one disk unless
large packets are dropped, and a disk in memory flushes before a kill can land unless it is slowed. Fencing, the seal and durable-only
versions were not tried.

## Findings

1. **Two old disks on three nodes stop new writes.** With the survivor behind, an old disk is kept untouched, so there are not two disks to
   take the seats, and puts fail until the survivor is accepted. No answer is wrong. The document now says so.
2. **Limit 2 is real, and was understated.** C is cut off and behind. The registry is paused, A's folder is copied, and A and B take
   writes. A is put back to the copy, and B is cut off. Until B is given up, A and C rightly give errors. After that they served old values,
   false 404s and deleted objects for all 72 keys. B was only cut off, not dead, and the document did not name this case. It cannot be told
   from a power cut after which B never returns, in which the others are meant to serve. The audit keeps it as the run that must be caught.
3. **Limits 5 and 6 are exceptions to P6 as it is worded**, though each takes an operator's mistake. They were read, not tried.

Three failures were the audit's own. It demanded new writes in finding 1 (it still does on five nodes). It expected a node to format a
copy of another node's disk, which it rightly will not touch; that ended the first run on three nodes early. And rot that was aimed at one
object hit others that shared its bytes.

## Were any tests loosened?

The history of the fault tests and of the simulator's checks was read up to d8573ba, and doubtful changes were undone and run.

| Change | Verdict |
|---|---|
| The rebuild at 85% fills by used bytes, not live ones | The original fails today: the rebuild never starts. The planner now counts the index's share, as the store does, and by that count there is no room to rebuild into. A fair correction, with less data. |
| The large cluster went from 150 nodes to 30 | Hid nothing: 150 passes, in 51 s of CPU. |
| Longer quorum timeouts, less patient clients, and an excuse for roll-backs while the registry is lost | Hid nothing seen: 3,000 seeds pass with all of them undone. |
| A run ends when a restored registry passes for current | Weaker. It is limit 6: the promise was narrowed, not kept. |
| No fault before the first placement is saved | Weaker, for a window of one write in a cluster's life. |
| Uploads expire before three good copies are demanded | Weaker than it need be: only runs that destroy every copy of a part needed it. |
| The simulated operator; the moment from which a limit excuses reads; the model's stories | As strict, or stricter. |

## A second time

A second checker, who also wrote none of Cairn, repeated the check after the changes for speed and scale. The load was 30 to 160.

The audit reached none of overload, a coordinator's cache (its hot keys never live to 256 hits) or grouped buckets, and had no run with
hard-disk timing. Each now has a scenario. A build that serves its cache whatever the version is caught by the one for the cache.

Every run is listed, all with seed 1 and 300 s of random faults. The seed does not fix the episodes, as threads share the dice.

| Commit | Clusters | Requests | Wrong answers within the limits | Verdict |
|---|---|---|---|---|
| d877ca1 | 22 | 570,635 | 0 | **Failed**: three nodes never became whole after `declare-lost`. The audit's error, below. |
| d877ca1, three new scenarios | 3 | 173,727 | 0 | Held. |
| ecb8eb6 | 25 | 585,315 | 0 | **Failed** in the same way. The run beyond limit 2 also `MISSED`: Cairn noticed the old disk, and gave only errors. |
| ecb8eb6 | 26 | 705,532 | 0 | **Failed**: a first draft of the new episode waited for a complaint from a cluster that was already whole. |
| ecb8eb6 | 26 | 691,709 | 0 | **25 held, and the run beyond limit 2 was caught.** |

The last had 81 episodes: 110 kills, 94 pauses, 94 partitions, 27 wipes, 15 roll-backs, 31 misbehaving disks and 5 nodes declared lost. Its nodes
moved 1.4 GiB to reclaim space, repaired 529 objects, wrote back 5,920 values, resumed 113 streams and turned away 1,476 requests. Requests
started over in a new epoch 1,566 times, at most 551 in one cluster. Before a pause was added, two runs had counted 59,199 and 137,694.

**The episode that was wrong** declared a node's disks lost and demanded a whole cluster with no operator. But such disks are never used
again, and three nodes then have nowhere to rebuild. It now has them replaced, which a node refuses while it still serves them. With a node
to spare, the cluster must first become whole unaided. Somebody else read the change, and found it as strict.

### Findings

4. **On hard disks, requests that wait for a lost quorum keep healthy ones out**, which [overload.md](../docs/overload.md) said never happens.
   Of five nodes two were killed. With 200 clients of one node asking for keys with no quorum, none of 4,090 gets of other keys was refused.
   With 400, 990 of 1,129 were. On fast disks none was. The guard is that the requests which succeed must be slow too, and 12.5 ms is not slow for a
   hard disk. The document is corrected, and the code is not.
5. **A sound cluster can log "rebuild the registry"**, and fail a put. It was seen once, on a hot key. From the code, a replica that admits a question
   in one epoch may answer it with a write of the next, which the coordinator takes for a registry that went back. Not fixed.
6. Two statements had fallen behind: a get holds up to 9 windows, and the console's download links need no token. Their expiry is not tested.

### Changes to tests since

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| The audit's three corrections, above | Yes | As strict as the documents. The first narrowed a promise. |
| Holding a change also holds it when it is relayed | Yes: undone, one seed of 24 waits for a message that is never sent | As strict. |
| etcd may keep 10 keys, not 9 | Yes: 100,000 bytes are now two pieces | As strict: the count is exact. |
| A path that must ask for the token is no longer `/` | Yes: that is the console's static page | As strict. |
| The large simulation waits for a failed disk's seats to move | Yes: a poll could miss a brief trouble | Stricter. |
| Survivors are excused as the map shows them accepted | Yes: it missed some | As strict. |
| A roll-back is excused only if the node's own note cannot tell it | | Stricter. |
| Uploads expire early only in reckless runs | Yes, for those | As strict again in the others. |
| The search for leaks runs in the node's process | Yes: it could hang | Stricter: a hang is now a violation. |
| A history that the search gives up on may pass by zones | It could not decide | Sound: a port agrees with brute force on 200,000 histories, 71,324 of them wrong. |

Limit 6 and the first placement remain weaker, as found above. Limit 2 was widened for [seed 73473](simulating-the-cluster.md), which still
gives a stale read: that is another promise narrowed, not kept.

## A third time

A third checker, who wrote none of Cairn either, repeated the check after the work on restored registries, caches, hard disks, tags and
access. The load was 50 to 170. By then findings 1, 4 and 5, limit 6 as it stood, the first placement and seed 73473 had been worked on. Of
those the audit tests the first, which is gone, and the restored registry.

### What the documents now promise

The promises of the first table stand, and all were checked again. These are new, or were not reached before.

| Promise | Where | Verdict |
|---|---|---|
| A restored registry that is written to by nodes which know no better costs errors and nothing worse | healing | held, under load, with two and with three of five nodes knowing better |
| A survivor that the backup takes for current is not promoted, if the folders of the two wiped nodes remain | healing | held |
| A disk that goes back by only its last few writes is known to be old, unless the power failed too | healing | held, rolled back just before a kill and just after |
| An object that is cached as it is put is never served in place of another value, and a refused one never | replication | held |
| On hard disks a read that passes a write, or goes to another disk, shows only what is durable | store, replication | held |
| Tags change nothing else of an object, and are linearizable with its puts and deletes | s3, replication | held |
| A new right holds at once; a put cannot outlive its key by sending slowly; a node without the registry learns of a revocation | access | held |
| A key is revoked for ever | access | **broken**, then fixed: finding 7 |
| An overloaded node refuses the excess | overload | **broken**, then fixed in part: finding 8 |
| Two old disks on three nodes make room for new writes | healing | held |

Still **not checked here**: times, memory and space, etcd, TLS, public buckets, forms and presigned URLs, conditional reads, an object's time when its
tags change, and limits 5 to 7. A kill in the audit loses a disk's unflushed writes but not the node's note of its flushes, so it is not a whole power cut.

Each new kind of scenario was tried on a build with one thing wrong.

| Made wrong | Caught by | Times |
|---|---|---|
| No note of each flush | `a_disk_loses_its_last_writes_just_after_a_kill`, and `..._just_before_a_kill` | 9 and 6 keys |
| No vows | `the_backup_takes_the_survivor_of_two_wiped_disks_for_current` | 71 keys |
| Later windows come from the cache whatever their version | `random_with_objects_cached_as_they_are_put` | 61 reads |
| Some reads of tags overlook those set since the put | `tags_race_puts_and_deletes` | 14 keys |
| Reads show what is not yet flushed | `the_power_fails_while_puts_that_are_being_read_wait_for_hard_disks` | 24 keys |

The last **passed** my first three attempts. The emulated hard disk does a request at the start of its turn and only reports it late, so the writes had to
be queued behind another before a kill could lose them. `the_map_forks_under_load` did not notice the missing vows: its nodes keep running, and remember.

### Runs

| Commit | Seed | Random faults | Clusters | Requests | Wrong answers about objects | Verdict |
|---|---|---|---|---|---|---|
| Just before c51324c, the new scenarios only | 11 | 90 s | 8 | 92,473 | 0 | **Failed**: finding 7. A ninth hit an error in my judge of tags. |
| c51324c | 13 | 200 s | 35 | 484,890 | 0 | **Failed**: findings 7 and 8. |
| ee6b3a9, meant to be final | 5 | 300 s | 36 | 593,043 | 0 | **35 held, and the run beyond limit 2 was caught.** |
| 26be957, after one more fix (64c71da) | 6 | 300 s | 36 | 822,500 | 0 | **The same.** |
| cd370a4, which refuses the second of two racing drains | 7 | 240 s | 36 | 738,507 | 0 | **The same.** |

Each of the last three was run once. That of 26be957 had 127 episodes: 195 kills, 193 pauses, 163 partitions, 39 wipes, 30 roll-backs, 61 misbehaving disks, 5 restored
registries and 5 revoked keys. Its nodes moved 613 MiB to reclaim space, repaired 115 objects, wrote back 5,450 values, resumed 3 streams and turned away 2,016 requests.

The run of cd370a4 had 101 episodes and three drains. The audit does not race drains, so it shows only that the fix broke nothing else that it checks.
The fix's change to a test of placement is as strict as before, by reading: every assertion remains, and the refusal is now demanded too. Also by reading,
three things are left. Racing drains are checked again for nodes but not for room. A refused drain of several disks may leave some of them draining.
And a log in which an earlier build recorded both drains can no longer be replayed. (All three have since been put right, by checking a whole command against the very map that it lands on.)

### Findings

7. **A revoked key came back.** The registry was backed up, and a key revoked. Two nodes refused it and were killed 60 ms later, and the third had been
   cut off. After a restore and a rebuild the key could put, delete, get and list through all three. The command had answered before any node had saved the change.
   It now waits (fa960cf). The scenario then hung in two runs of four, through my own fault: the third node learned of the revocation after all, I think from
   a packet that the kernel sent again for the dead registry. That node is now stopped instead. So changed, it passed three of three runs, and none of three on the code before the fix.
8. **An overloaded node had stopped refusing.** With 600 clients and disks a hundred times too slow, nobody was turned away in six runs of six. In the worst,
   2,311 of 6,000 puts timed out with their outcome unknown. The code of that morning (9b1c334) refused 1,044 and 376 in the same scenario. Admission was
   changed (41284d6 to 6d67568) and the scenario was not. It has passed my four runs since, but **failed one of its author's two**, in which every put was
   acknowledged within 13 s and none refused. So expect it to fail now and then; [overload.md](../docs/overload.md) says what is left.

The audit **missed** a bug that others found meanwhile: a member that a stream had left behind cached its first windows as the whole object, and a get that
resumed there never ended (39d7fa0). It ran for 290 s with a large cache on code that had the bug. A get that hangs is to the audit only a get that failed.

### Changes to tests, from 9b1c334 to 26be957

These were judged by reading, and were not undone and run.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| A failed put that rots while the others have crashed may read as damaged (2c5bbcf, ae098a9) | Yes: it demanded a value that in a like state is stale | **Weaker at first**: it needed no rot, any old failed put would do, and a value that had been read whole could vanish. Narrowed in c51324c to just that case. The promise itself is narrower: an error where there was a value. |
| A roll-back is excused if a later power cut loses the note of it (ae098a9) | Yes: that is limit 2 | **Weaker at first**: any later cut excused the drive's bay for good, even with a new disk in it. As strict since c51324c. |
| An upload whose failed part rotted may expire before three copies are demanded (49da6e9) | Yes | A little wider than need be: it goes by the object's name, so it could hide the loss of an acknowledged part of an open upload. |
| The registry's bytes after a crash of all (8d8e672, cfa31bd, b0dc310) | It passed by the luck of its seed | **Weaker.** First the crash of all was taken out. It is back, but the bound went from 1 byte a seat to 6 and then 9, with at least one seed of 48 under 1. It bounds a cost, not an answer, and [the miss is recorded](healing-a-large-cluster.md). |
| A rebuild need outlast six crashes on 4 seeds of 12, not on each of 4 (76dccc0) | Yes: how long it lasts is chance | As strict, on three times the seeds. |
| Runs go on after a restored registry is written to, and may start at the first instant (2466030) | | Much stricter. One narrow excuse is new, and is limit 6. |
| A drive whose store has failed does not count as recovered (2466030) | Yes: it let two disks be harmed in a run that promised one | As strict. |
| No history is passed over as undecided (bbdd8ca) | | Stricter. |
| Two old disks on three nodes must take new writes (766c017) | | Stricter. |
| Three scenes of rot run with no cache (f1a9a07) | Yes: a cache now holds a good copy | As strict, and a fourth demands that rescue. |
| The store's seeds for hard disks joined the others; scripted moves are ratified; a test of secrets runs under load | No, only adapted | As strict. |

## A fourth time

A fourth checker, who also wrote none of Cairn, repeated the check after the work on commits, rounds, reclamation and overload. The load was 100 to 170.

### What is new, and whether the audit can see it

The earlier promises stand, and were all checked again. Ten scenarios were added (`audit/shortcuts.py`). Two good copies hide a bad third, so most
of them end with the disk in question as the only one. Four kinds were tried on a build with one thing wrong.

| Promise | Where | Verdict | Made wrong, and what the audit saw |
|---|---|---|---|
| A put that the third disk has only given a receipt for is not lost unnoticed with the other two | replication | held | Receipts taken as given: 10 keys with no order, in the one scenario of three that stops the bodies |
| Zeros ahead of the log never change what the store can read | disk-assumptions | held on ext4, with and without the fault layer; 10 kills found zeros ahead | One sector behind zeroed too: damaged objects, in both |
| An old disk gives the survivor whatever it has that is newer, and new writes then work | healing | held, with power cuts meanwhile, and for deletes | Nothing handed over: 80 keys |
| A round that lists only the latest writes misses nothing | healing | held, for 90 to 4,800 missed writes and deletes among 8,000 keys and more | It stops after its first listing: 548 keys |
| A long get from a node's own disk goes on from another member when that disk rots or fails | replication | held | not tried |
| Reclamation loses nothing through power cuts at 85% full | store | held, through eight cuts | not tried |
| A put that meets a surge is whole or absent, also if the power then fails | overload | held | not tried |
| A read does not hang | | held: 8 reads were silent for 12 s, and none for 60 | A node paused for 62 s: caught |

The last is new. A read that its client has given up is still listened to, and a minute of silence breaks a promise, under any fault. There was also a hole
in the final reading of every key: a body that stopped halfway counted as served if its status was 200. It no longer does.

Still **not checked here**: times, memory and space, etcd, TLS, public buckets, forms and presigned URLs, conditional reads, limits 5 to 7, racing drains,
a node whose joining a rebuilt registry lacks, the rules for who is never refused, and indexes of more than about 12,000 keys.

### Runs

| Commit | Seed | Random faults | Clusters | Requests | Wrong answers | Verdict |
|---|---|---|---|---|---|---|
| About 0701dcc, the new scenarios only | 21 | | 10 | 103,016 | 0 | Held. |
| The same, five scenarios | 22 | 90 s | 5 | 90,002 | 0 | **Failed**, through my error: a second draft of the long gets put the same bytes three times, and the search takes values to be unique. Every read had that one value. |
| 7014699, a release build | 20102 | 300 s | 46 | 514,729 | 0 | **45 held. The run beyond limit 2 was `MISSED`**, so the audit ended with a failure. |

The last was run once. In the run beyond limit 2 Cairn noticed the old disk ("lacks writes that it had flushed") and answered all 32 gets and 4 listings with errors.
That is the right behaviour, but it means that this control proved nothing this time; the wrong builds above are what shows that the judge can say no.
My guess is that a report of the disk's flushes was waiting in the paused registry's socket. The control should be made certain.

That run had 82 episodes: 206 kills, 135 pauses, 129 partitions, 57 wipes, 26 roll-backs, 66 misbehaving disks and 5 restored registries. Its nodes moved 936 MiB
to reclaim space, repaired 188 objects, wrote back 3,227 values, resumed 78 streams and turned away 2,173 requests.

### Changes to tests, from 936fd8a to 1f8474e

These were judged by reading, and were not undone and run.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| A run turns reckless if the registry forgot a rebuild before the next loss (d46b5d0) | Yes: no node could have known | **Weaker at first**: it also excused forgetting what a node had saved. Since 7014699 it is as wide as the new limit in promises.md, but for this: any write to a restored registry in the run will do. The promise itself is narrower. |
| Nobody starves on a hard disk within 150 turns, not 50 (ed87a39) | For two kinds of work, which now wait longer | **Weaker at first**, for all kinds. As strict for the others since da5665a. |
| A surge is refused within 0.8 s, not 1.5, but after a warm-up (0d37e6b) | No | **Weaker at first**: a node that has just started went untested. Stricter since 833480b. |
| A burst of 0.4 s is never refused, not one of 0.6; a line of 800 may stand for 80 ms, not one of 1,600; a limited line may hold 320, not 256 (0d37e6b) | No | **A promise narrowed** on purpose, to refuse sooner. overload.md says so. |
| Admitted work is no longer raced against 2,000 refusals (c5f6150, 833480b) | Obsolete with its design | The new test checks only the arithmetic of the allowance. |
| The store's general seeds need not stall for room (63b2e15) | Yes: their cause was fixed | **A little weaker.** Stalls are demanded of full disks, since 0c994ab of hard ones too, but of none that is faulty. |
| The excuse for rotted uploads goes by the very entry (d4dd129) | It was too wide | Stricter. |
| A crash of all costs under a byte a seat, on every seed (213ba74) | | Stricter: the first limit is back. |
| Racing drains are two scenes, and no longer an assertion on the map (c716e02) | Obsolete | Stricter: room and partial commands are checked too. |
| An old disk is kept only until the survivor has its objects (2a707c9) | Obsolete | Stricter. |
| Registries are restored after growth too; swarms; marks are held against the replicas (3e98198, 9fac79e) | | Stricter. But the dice fall differently, so a seed that once failed may not replay the same story. |
| A swarm's disk queue holds 16 calls, not one (a26c8a7) | Yes: no node can be set up so | Fair. One busy answer still makes a long copy start again. |
| A long get that outlives its source goes through a node that is no member (c8e5489) | Yes: a member no longer needs that source | As strict, and the member's case is added. |
| The scenes of catching up, the short records of rounds, the recent keys, and the costs of reclamation | No, only adapted | As strict or stricter. |

## A fifth time

A fifth checker, who also wrote none of Cairn, repeated the check on ee825eb, after the last fixes. No answer was wrong.

| Audit | Seed | Random faults | Clusters | Requests | Verdict |
|---|---|---|---|---|---|
| As of 1089719 | 60616 | 300 s, on three clusters | 26 | 1,209,334 | 25 held, and the run beyond limit 2 was caught. |
| Current: the 19 staged scenarios that the first lacks | 60617 | 150 s, on all four | 23 | 682,662 | All held. Ten reads were late, and none hung. |

There are two runs through my error: I started a stale copy of the audit, and saw that only when it ended. Together they cover all 46 scenarios, but 23 staged ones had
the older judge, which does not look for a read that hangs, and takes a body that stops halfway for served. There was no time to repeat those.

P1 to P6, L and S each have checks in both runs, and tags and revoked keys in the second. What the fourth check left unchecked still is, and so is the speed of a rebuild.

**The run beyond limit 2** depended on a race, as news of the lost writes could wait in the paused registry's sockets, or in those of the killed node. Both holders are now
cut off from the registry first, and the killed node's connections stay blocked. With three seeds it was caught three times, and its twin, in which the other holder returns, held three times.
It was also caught without this change, in the first run above, so three runs do not prove it certain.

These were judged by reading:

| Change | Verdict |
|---|---|
| A get asks a busy source again (d79ca3e) | No fault found. It keeps its version, takes bytes only at the offset that is due, and gives up at a deadline. No scenario of the audit aims at it. |
| Padding is squeezed out in step (3c58b0c) | No way found to lose data: it only puts moves off, and never while room is wanted. But a paused sweep counts as moving, so a hard disk with fewer than 24 spare extents might ration a long put and then refuse it as full. I did not see that happen. |
| The test of tiny objects no longer demands stalls while it sets up (3c58b0c) | The old line demanded a fault that is now mended, and the test's real limit is unchanged. **A little weaker**: nothing shows any more that the set-up reaches the state that it describes. Its author saw it still fail without the guard. |
| The simulated operator founds the cluster again if no node has joined (e62a7b5) | The old one was wrong: it asked for a rebuild with every node named as gone. As strict: no fault, limit or oracle changed, and the seed is kept. |

## A sixth time

A sixth checker, who also wrote none of Cairn, ran the whole current audit once on 8a80383, after the last fix: seed 73625, 240 s of random faults, 14 clusters at a time, 1,355,531 requests.
No answer was wrong, but **the audit failed**. Of 46 scenarios 44 held, the run beyond limit 2 was caught, and one broke S. Twenty reads were late, and none hung.

**Open: `a_crowd_is_turned_away`.** The node refused nothing, and acknowledged all 6,000 puts. For eight seconds its clients had 310 to 600 requests open and mostly waited 0.4 to 1.4 s, where
[overload.md](../docs/overload.md) has a crowded line limited within five. The cause is not established. The machine was busy and the crowd took three seconds to gather, so the node may have learnt those
waits as the ones of a short line (`Judge::learn`); or its own line was shorter than the clients saw. The last fix does not touch that code, and the other surge in this run was refused. The scenario was
neither changed nor run again, and the system was not mended then. [It has been since](refusing-without-starving.md#a-crowd-that-gathers-slowly).

P1 to P6, L and S each had checks. What the fourth and fifth checks left unchecked still is. These were judged by reading:

| Change | Verdict |
|---|---|
| The run beyond limit 2 keeps all news from the registry (9e2d5bb) | As strict. It only adds faults, also to the twin that must hold, and no verdict changed. |
| A member's lack of a write counts only if it was a witness before it was asked (8a80383) | No hole found: a mark cannot be set and cleared again without a new epoch, which the census notices. It starts again only if the map has changed, and marks change only a few times in an epoch, so it cannot loop by itself. One simulator seed guards it; no scenario of the audit aims at it. |

## A seventh time

The six checks above found no wrong answer in 8f6f3dc, which erased last copies and brought back deletes. A seventh checker, who wrote none of Cairn,
started from the promises as they were asked for, and not from the limits that the documents had given themselves. [audit.md](../audit/README.md) describes
the audit as it now is. The load on the machine was 35 to 200 on 32 cores.

### Why the audit had missed so much

| It | So it could not see |
|---|---|
| took its limits from the documents, and even *demanded* a wrong answer beyond one of them | that a timer let an old disk answer |
| let a failed write land at any later time, and let a value that was read vanish after two losses | deletes that revert; reads that are taken back |
| ran only `cairn dev`, which formats whatever it finds, and after a loss asked only for what the survivor had | old, joining and lost disks that were erased with the last copy |
| did not record what an abort answered, and never copied an object onto itself | that both an abort and a completion succeeded, 320 times in 900 races |

### What is promised, and what was seen

There are 41 new scenarios. "Before" is 8f6f3dc. "After" is the whole audit on 8443e02, unless another commit is named.

| Promise | Before | After |
|---|---|---|
| Old disks are not erased, and what they hold survives an operator's acceptance | 8 to 69 keys gone, in three scenarios | held |
| Everything in a backup of all disks comes back: also with the nodes' folders, from before a drain, or of different ages | every key gone, in all four | held |
| A joining disk's last copies are kept | 400 of 400 gone | held |
| Disks that were declared lost and return are heard | 30 and 65 of 600 gone; a third scenario, with `replace`, held | held |
| Random disasters during moves lose nothing that any disk has | 81 of 2,331 gone | held, with six seeds on several commits |
| After a power cut that destroys two disks, the survivor serves | errors for good | held |
| Doubt stays in its partition, which can be accepted alone | errors in the others too | held |
| One flipped bit in a last commit costs nothing | the disk was thrown out | held |
| Full hosts and failing disks heal | never healed; occasional errors did | held |
| No timer lets an old disk answer | 72 of 72 keys wrong, in two scenarios | held |
| What a get, head or listing has shown is not taken back | 31 keys | held on f3cc063 |
| A machine that is reverted to before its last report gives no old value | over 120 keys, in both scenarios | **broken**: finding 10 |
| A failed write never undoes a later one | 26 of 64 keys; 10 on full disks, with no fault | held; for tags, finding 9 |
| A copy onto itself undoes nothing; an upload ends once | 15 of 120 copies; 3 of 300 repeated completions | held |
| Conditional writes are linearizable; sixteen clients lose no increment | not built | held |
| A wrong clock expires no upload; a clone harms nobody; `/health/ready` is honest | 22 of 60 uploads; disks thrown out; three lies | held |
| Overwrites go on at 85% full | held | **broken**: finding 11 |

That run had seed 22 and 200 s of random faults: 88 clusters, 1,177,524 requests, 287 kills, 258 partitions and 74 roll-backs, in 23 minutes. 82 scenarios
held, the run beyond the first limit was caught, and **five failed**: three through findings 10 and 11, and two through my errors below. The short form was
run four times, on four commits up to a065bf4, and passed each time: in about three minutes on 32 busy cores, and in 6 min 42 s on two.

### Findings

9. **Tags could be undone**, by an earlier put that had failed and by a copy of the object onto itself (54 of 120 races). Both were mended
   (9a33c8f, ea7371e), and the scenarios then held unchanged.
10. **A reverted machine answered before it found out.** A QEMU guest was put back by 11 s or more, with the third disk behind and the second cut off. It
    noticed when it next reached the registry, 2 to 3 s later, and until then served old values for 12 to 41 keys. That is outside the three limits. After e35a928
    it was 0 to 3 keys, in four runs of which three failed. The two that I traced were asked of the reverted node itself, at once, and answered after 3 s.
    Now the check with the registry names the disk that voted, and fails if that one has been closed.
11. **Disks of 256 MiB no longer filled to 85%.** Puts were refused at 83%, and from then on so was every overwrite. No answer was wrong. The scenario held on
    bcd9af1; I suspect 8f7d3fa, and did not bisect. It has not been changed. Overwrites now pass on a full disk. New keys are still refused at 83% of so small a one.

Not a broken promise: a bit flipped in both a record and its echo makes a whole disk unreadable, and with two such disks of three the cluster does not heal.

### After the fixes

The whole audit ran again on 126d1ca, with seed 1 and 300 s of random faults: 88 clusters, 2,147,210 requests, 365 kills, 306 partitions and 82 roll-backs. **No promise
was broken.** 86 scenarios held, and the run beyond the first limit was caught. In the last, the audit's test of its own judge failed: a forged second creation named
the first one's upload, so it was a repeated completion. With the forgery put right, the same record held. The scenarios of findings 10 and 11 also held with the seed
that had broken them, on 275daa4. Some fixes of `accept-survivors` and of failed writes came after the whole run.

### What did not work

- Cutting a node off at a random moment, under 96 writers, broke nothing even on the old code: few writes are between choosing a version and committing.
  Pausing the coordinator and its peers in turn walks all writes in step, and stops them after any number of round trips. That broke the old code at once, and found the tags.
- Flipping a bit two seconds after the last put did not harm the old code, since an idle disk echoes its last commit. The kill has to follow the put at once.
- CRIU did not run on this kernel, and a guest under nested KVM did not boot. QEMU's emulation boots a node in five seconds.
- Ending a failed write when the next acknowledged write ends would have fitted the old search, but lets it land *within* that write and after it, which is the
  very bug. So the search keeps, for each state, which writes can no longer take effect.

Five failures were the audit's own. It flipped two bits where one is promised. It drew an episode that deletes a disk in a cluster that formats nothing. It assumed that
two nodes cut off from the registry can record nothing, but the controller passed their record on. It took a connection that a reverted guest had forgotten for a read that
hangs. And it once crashed on a process that ended while it was being looked at.

## An eighth time

An eighth checker, who wrote none of Cairn, repeated the check after the next changes to the protocol. The load on the machine was 8 to 90 on 32 cores.

### What is newly promised, and what was seen

The promises of the seventh time stand. The audit had no scenario aimed at those below, so eight were added, none of them to the short form.

| Promise | Attack | Verdict |
|---|---|---|
| Buckets and revocations outlast the registry and all folders | Both go back under load, with the registry restored and with it empty. The nodes that know least are heard first. | held |
| A write that two disks lose is answered with an error | Both last commits rot in one power cut, with the third member away. | held |
| No answer rests on a flush that was not noted | Folders are made read-only, and their disks are then rolled back. | held |
| A read hears the third member or the registry | Nodes are killed while the registry is paused and another is behind. | held |
| Requests that wait for memory give it back | Nodes with 16 MiB for clients are paused and killed under large puts. | held |
| A rebuild of the registry hears every disk | The saved maps seat two disks that were since replaced, and the other three fail during the roll call. | **broken**, then errors: finding 12 |
| No wrong answer while a disk still has the write | The registry is restored with one machine, and all three disks that have the write are cut off. | **broken**: finding 13 |

Not aimed at: the last look at the map before a disk erases, whose window is too short to hit from outside, and whether waiting for memory is fair.
A kill does not lose the unflushed writes of a node's folder, so the audit cannot tell whether a note is really flushed. None of the new scenarios was tried on a build with its rule left out.

### Findings

12. **Acknowledged deletes came back for good, with no disk harmed**, on 0556d20. A disk missed them and was replaced, the others dropped the tombstones, and the registry was
    then rebuilt from folders that were older than the floor. One key showed it by chance. With 12 s more for tombstones to be dropped, 73 did. Since 50ff092 such a rebuild
    [puts every partition in doubt](buckets-on-the-disks.md). That takes an operator, and the deleted values can show once the survivors are accepted.
13. **Old values from two former members.** One was cut off and kept running. The other was restored with the registry, and had never had the later writes. Three or four keys were
    wrong in each of three runs. The known fault had named only a machine that had flushed the write, and has been reworded. **It is not mended, so the long form of the audit fails.**
    With only that machine's folder restored, one run gave only errors. My first drafts gave only errors too, as the running node had never served and so still wanted most nodes' catalogs.
14. **A node ended with nothing in its log**, once, on 766b55e, while it was being stopped and continued. No answer was wrong. The kernel logged no fault, and 582 more such pauses
    under load did not repeat it. The cause is unknown. The audit now records the exit status.

### Runs

| Commit | What | Verdict |
|---|---|---|
| 766b55e | Seed 2, 120 s of random faults; stopped after 55 clusters, when the fix for finding 12 arrived | **Failed**: findings 13 and 14. |
| ae70ab9 | **The whole audit**: seed 1, 300 s of random faults, 98 clusters, 2,012,648 requests, 394 kills, 322 partitions, 100 roll-backs, 19 minutes | 93 held, the run beyond the first limit was caught, and **four failed**: finding 13, and three that could not be staged. |
| ae70ab9 | Those three, staged as below | Held. |
| 6ff8b3f | The short form, and the scenario of finding 12 as it now is | 17 held, and the run beyond the first limit was caught. |

Only finding 13 gave wrong answers in the whole run. Some fixes to the protocol came after ae70ab9, and have met only the last row.

The reviewer's seven reproductions passed on 766b55e, and six of them on ae70ab9. In the seventh, `cairn dev` ended before the case began, and its output had been discarded. Run once more, it passed.

### Changes to scenarios

- Three scenarios need writes that are acknowledged while a member and the registry are both away. Such writes [now fail](hearing-the-third-member.md), so the scenarios waited in vain.
  One is in the short form, which had therefore been failing. They now set `memory_snapshots = false`, and their faults and checks are unchanged.
- The scenario of finding 12 demanded a whole cluster with no operator, which doubt does not give. My first replacement also stopped reading most keys, and my second excused
  too many deletes; two other readers caught those. Every answer is now judged, except that a key deleted before the restore may show again after the acceptance.
- Three first drafts were at fault themselves. One asked so slowly that `cairn dev` gave up on its nodes, one killed a node that `dev` was still starting, and one never ran short of memory.
