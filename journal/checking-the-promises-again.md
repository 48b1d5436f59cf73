# Checking the promises again

At commit 13e223f, somebody who wrote none of the code listed 86 promises of the user's requirements and the documents. After [the fixes](bugs/README.md), other such readers checked later builds against
that list. **At commit 3e41c3dc, 43 of the 86 hold and [43 are broken](#the-verdicts), each by a known issue. The history check found nothing there, but staged cases still lose data.** "Holds" means only that no breach was seen.

## The earlier runs

The *history check* starts clusters of real processes, breaks them under load, records every request and answer, and judges the record by twelve rules. It shares no code with Cairn or its audit.
The *staged cases* each play one known bug or one promise on real processes. Neither is in this repository. The *hunt* is the history check with new kinds of fault and load. The machine had up to seven times as much work as processors.

| Build | Check | Result |
|---|---|---|
| 13e223f | History, seed 696310 | 131 findings, all of known bugs |
| Four builds up to 9dbd51e | History: 10 million requests | A [restored registry][power cut] was believed, and a [stalled rebuild]. Both were fixed. |
| c8219df | History, all cases, and a hunt of 2.3 million requests | The hunt found two wrong answers and a hang, since fixed: a [refused delete], a [listed part] and an [endless hand-over] |
| 9ad52a4 | History, seed 509759: 1.96 million requests | Two puts got a needless 503, most likely from a [nearly full] member, since fixed |
| 2c44a31, with debug assertions | History, seed 83133: 898 faults, 2.0 million requests | No finding. The judge refused all 72 doctored copies. |
| 2c44a31 | All 80 staged cases | 75 pass. Three fail for the known issues [survivor behind], [survivor alone] and [no registry]. `overload` fails, as [puts starve], and `secrets` could not be staged. |
| 2c44a31 | The hunt: 27 clusters, 203 episodes, 2.2 million requests | An [earlier date], since partly fixed, and a [false double], since fixed |
| 4c8f372 | History, seed 512911: 853 faults, 1.4 million requests | No finding. The judge refused all 72 doctored copies. |
| 4c8f372 | All 80 staged cases | 73 pass, and the same three fail. `overload` fails. `secrets`, `crash-in-flight` and `hash-flood` could not be staged. |
| 4c8f372 | Six profiles of the hunt, seed 550861: 353 faults, 0.6 million requests | No finding |
| f475385 | History, seed 366188: 785 faults, 1.4 million requests | No finding. The search for an order gave up on one busy key, and found one when given 100 times the budget. |
| f475385 | All cases but `one-never-returns` and `overload` | 74 pass, and the same three fail. `secrets` could not be staged. |
| b1e29d6 | History, seed 124480: 267 faults, 0.6 million requests; three cases on uploads | No finding, and the cases pass. The run was too short for some episodes. |
| b24b012 | History, seed 961319: every episode, 1,096 faults, 1.8 million requests | No finding. The judge refused all 92 doctored copies. |
| b24b012 | All 80 staged cases | 75 pass. The same three fail, and so does `overload`. `secrets` could not be staged. |
| b24b012 | A third hunt: 15 clusters, 828 faults, 1.6 million requests | No wrong answer. Deletes wedged full disks, and `status` understated how full a disk is. With other testers' attacks, some of which lost data, eight more promises were broken. Those cases have since been [fixed](bugs/README.md), wholly or in part. |
| 64def3a | History, seed 826241: 892 faults, 2.6 million requests; all 80 staged cases | No finding, and only the same three fail. `secrets` and `crash-in-flight` ran in mended copies. |

All builds from 2c44a31 to b1e29d6 had debug assertions. These were looked into, or checked by hand:

- **`overload`** failed in the round in which all nodes share one core, here with other work too: the node served 42% of its usual rate, and the case asks for half. Side by side, that round then failed 4 times of 5 on 2c44a31 (35 to 78%), and 2 of 5 on f475385 (24 to 76%).
  So it is not new. No answer was wrong. The other three rounds pass on f475385, among them the one in which puts starved.
- **`crash-in-flight`** did not get 20,000 writes committing at once in five tries, and its script then waited for itself. On f475385 it was staged, and passed.
- **`hash-flood`** gave up because a get took 1.6 s in its control, with ordinary keys. In three more runs on that build no get took over 0.1 s. The busy machine is the likely cause, but that was not shown.
- **`secrets`** asks for a `TRACE` line to prove the log's level, and [its scene has none](bugs/strangers-fill-the-log.md#cost). With one more step, in which a node misses a put and catches up, it has, and all 58 checks pass on f475385.
- **`rebuild-over-other-cluster`** passes for the wrong reason: its command is now refused for naming no nodes. With the nodes named, f475385 refuses it for the right one.
- **Dates.** With two clocks five minutes slow, or one that fast while a node is away, a put after a delete now gets a later date. If c8219df made the delete, `If-Modified-Since` still gives 304 for the new bytes, as the known issue says.
- **An upgrade.** Four nodes of c8219df were given 200 objects, tags, open, completed and aborted uploads, and 40 deletes, half of them with a node away. They were stopped, or killed, and started as f475385; the kill was repeated with b1e29d6.
  Every node served the same bytes, dates, tags and listing, and no deleted key. The open uploads were completed or aborted, and all was right again after a power cut.
- **On b24b012**, `overload` served 40% in its round of 800 KiB, on a machine with nearly four times as much work as processors. That looks like [puts starve], but the node's share of a core was not measured.
  In a second run it was, at 0.5 to 0.7, and all four rounds passed. `secrets` and `rebuild-over-other-cluster` pass when staged as above.
- Two more clusters of the third hunt failed. One was too full to rebuild a wiped disk, and `status` said so, as documented. In the other the judge expected service from added nodes that had no steady clients.
- On 2c44a31, three more clusters of the hunt failed through its own script.

The second hunt's new faults were upgrades from c8219df under load, copies of a node, new addresses, late drives, damaged files in `state_dir`, a change of the secret, compaction of etcd, clocks that jump,
nodes that run for moments, power cuts during recovery, and disks with no fault layer. Its new requests were clients that hang up or stall, `partNumber`, conditions on ETags in gets, copies and batches,
attributes, and the older listings. It also repeated most of the earlier hunt's faults.

The third added lost and altered packets, reset connections, single threads that stall, no file descriptors, failing system calls, a blocked log, disks that are spoilt while they serve or change machines,
growth under load, and disks filled to the brim. Its new requests were copied parts, listings of folders and uploads, keys of 1,024 bytes, empty and repeated bodies, removals of buckets in use, and bursts of 30,000 keys.

**A clean run is weak evidence.** A seed fixes the faults but not their timing, and no check here reaches the other known issues. Two hunts found bugs in builds that had passed the history check,
and the simulator found [lost history] and [erased record] in a build that passed it.

## The last two checks

The same cases and load ran on ecf22d9c, before the last fixes, and on 3e41c3dc. Both were release builds, on a machine with up to nine times as much work as processors.
*Further cases* play known issues, and promises that the others do not reach. In a *hang-up*, a client closes its connection on a write, and the judge counts that as a failed write's answer.

| Check | ecf22d9c | 3e41c3dc |
|---|---|---|
| History | Seed 740219: 817 faults, 1.3 million requests. No finding | Seed 121802: 837 faults, 1.3 million requests. No finding |
| History, with ten more kinds of episode | Seed 740220: 214 faults, 458,317 requests. No finding | Seed 121802: 204 faults, 603,620 requests. No finding. The search for an order gave up on one busy key, and found one when given 100 times the budget |
| History, with hang-ups | Seed 740221: **466 keys wrong** | Seed 121802: 6 faults, 61,033 requests. No finding |
| Puts after a write that nginx gave up on | **15 of 15 lost** | None lost. If the connection is kept open instead, **15 of 15 are** |
| The 80 staged cases | 77 pass. `survivor-behind`, `survivor-alone` and `registry-down` fail | The same, for the same known issues |
| The 25 further cases | 19 show a breach | 11 show one, each a known issue |
| An upgrade from 13e223f, after a stop and after a power cut | No difference in bytes, dates, tags or listing | The same |
| The project's tests | 38 `known_issue` tests and some others were run | None was run |

Three cases ran in mended copies, with the same limits: `secrets` turns the libraries' logs on, `rebuild-over-other-cluster` names its nodes, and `crash-in-flight` gathers its clients first. Nobody else has reviewed those changes.
On 3e41c3dc `crash-in-flight` twice could not be staged, as it crashed the nodes before any write was acknowledged. It then did the same on ecf22d9c. Made to wait for one, it passed all four rounds.

Seven further cases pass since their fixes. An eighth, `no-room-after-return`, passed too, but depends on timing, and [no room] is still open.
Testers' scripts were run again as well. Those for [repair on a full disk][long object] and [slow reader] still fail, and are known issues. So do three for two bugs that were found just before this build:
a dropped copy leaves its [lease], and overwrites are [copied in an order][long object] that does not fit. Both give only errors. Their fix, cf3e8a91, came later, and **was not checked here**.

## The verdicts

These are for 3e41c3dc. A known issue breaks its promise. A *rule* is one of the history check's, and a *case* ran on real processes. In the row of a broken promise, the first check named shows the breach.
***Test* means that the verdict rests on the project's own tests and on reading the known issues, and so on CI.** That is so for 13 of the broken promises, and two that hold.

At ecf22d9c, 44 held and 42 were broken. Two hold again: failed disks are rebuilt, and `status` tells the truth. Three more are counted as broken, for known issues that the earlier verdicts did not hold against them: listings, passing read errors, and needless 503 for conditional writes.
Most of the fixes narrowed a breach, or ended one of several. The restores that give old values would also mislead conditions and tags, and an [abandoned write] can be a copy or a change of tags; those rows do not repeat them.
*Old values* stands for four restores: [late node], [false trust], [unnamed node] and [memory restored]. The first three were shown by the cases `late-node`, `false-trust` and `unnamed-node`.

### The user's requirements

| Promise | Verdict | Check |
|---|---|---|
| A put is acknowledged only once two replicas have flushed it | holds | rules `quorum`, `order` |
| It stays readable while one of those disks survives | **broken**: [survivor behind], [survivor alone], [no registry], [lost history] | cases `survivor-behind`, `survivor-alone`, `registry-down`, `lost-history-rebuilt` |
| Puts, gets and deletes of a key are linearizable | **broken**: *old values*, [lost history] | their cases. Rule `order` held |
| A get never mixes two values | holds | rule `bytes`; case `one-put` |
| An acknowledged delete stays | **broken**: [tombstones gone], [forgotten floor] | case `tombstones-gone` |
| An unacknowledged put shows whole or not at all | holds | rules `bytes`, `order` |
| Corrupt bytes are never returned | holds | rule `bytes`; case `rotten-blocks` |
| Too few replicas mean a refused write | holds | rule `quorum`; case `wrong-node` |
| Crashes and failing disks lose and corrupt nothing | **broken**: [unreadable copy] | *test*. Rules `order` and `readable` held |
| Garbage collection at 85% full is safe in a crash | holds | rules `order`, `readable`, on full disks |
| A crash with 20,000 writes in flight leaves nothing stale or torn | holds | case `crash-in-flight` |
| A failed disk is rebuilt under load, never from a stale copy | **broken**: [lost history] | case `lost-history-rebuilt` |
| A kill, pause, cut or restart costs no right answer | **broken**: [abandoned write] | a paused node, and a connection that is kept open |
| An old or empty disk catches up before it answers | **broken**: *old values* | their cases |
| Confirmed data is never lost | **broken**: [abandoned write], [lost history], [recovered bucket], [unreadable copy] | the open connection; case `lost-history-rebuilt` |
| The cluster works on when machines fail | **broken**: [power cut], [no registry], [unratified move], [full disk], [no room] | cases `power-cut-with-etcd`, `registry-down`, `too-full-to-catch-up` |
| Objects of 4 KB to 2 GB are served | holds | cases `large-put`, `large-multipart` |
| The real store is tested against a plain map, under faults | holds | *test* `any_scenario_conforms` |
| Crash safety comes from the order of writes to extents | holds | *test* `leaving_out_any_kind_of_edge_is_caught` |
| One command starts real processes that a client can use | holds | the history check begins with `cairn dev` |

### Answers

| Promise | Verdict | Check |
|---|---|---|
| Two flushes before the answer, and readable while one survives | **broken**: [survivor behind], [survivor alone], [no registry], [lost history] | their cases |
| Heads too are linearizable, through any node | **broken**: *old values*, [lost history] | their cases |
| Deletes stay, and failed puts are all or nothing | **broken**: [tombstones gone], [forgotten floor] | case `tombstones-gone` |
| A refused write has done nothing | holds | rules `order`, `upload`; case `digests` |
| A failed write never undoes a later, acknowledged one | **broken**: [abandoned write], after a proxy's 504 | the open connection. For Cairn's own errors, rule `order` held |
| Damage never passes for absence or an older value | holds | rules `bytes`, `order`; case `last-commit-rots` |
| With one disk in reach, no read or write succeeds | holds | rule `quorum`; case `three-seconds` |
| A node that returns, even with an old disk, gives no wrong answer | **broken**: *old values*, [abandoned write] | their cases |
| A write is not denied while a disk has it, but for three limits | **broken**: *old values*, [lost history] | their cases |
| A listing shows all acknowledged writes and deletes, or fails | **broken**: [tombstones gone] | case `tombstones-gone`: all 48 deleted keys were listed |
| Only an empty bucket is removed | **broken**: [recovered bucket] | *test*. Case `bucket-removal` passes |
| No answer depends on a clock | **broken**: [earlier date] | case `crowded-dates` |
| A restored registry alone undoes no write | holds | rule `order`; case `restored-registry` |
| A possible last copy is never erased | **broken**: [unreadable copy], [late backup], [lost history] | case `lost-history-rebuilt` |
| Tombstones go soon, and no value returns when they do | **broken**: [forgotten floor] | *test*. They went in time in case `room-comes-back` |
| An object gives errors only in the listed cases | **broken**: [power cut], [long object], [rebuild after an upgrade] and [members that left], among others | case `power-cut-with-etcd`; testers' scripts |

### Service and healing

| Promise | Verdict | Check |
|---|---|---|
| Service goes on with one node away | **broken**: [full disk], [long object], [lease], [unratified move] | case `too-full-to-catch-up`; testers' scripts |
| Service goes on with the registry down | holds | rule `service` |
| After a power cut, one node may stay away | **broken** if the registry went down too: [power cut] | case `power-cut-with-etcd` |
| Full disks serve gets and deletes, and reuse freed room | **broken**: [deletes that free nothing] | *test*. Case `complete-wedges` passes |
| The cluster heals in minutes with no operator | **broken**: [power cut], [survivor alone], [long object], [unreadable copy] | cases `power-cut-with-etcd`, `survivor-alone`. Rule `heals` held |
| Failed and silent disks are given up and rebuilt | holds | rule `heals`; cases `hung-disk`, `etcd-quota`, `two-files-deleted` |
| A current last disk restores everything; one that is behind gives errors | **broken** until the other two are declared lost: [survivor alone] | case `survivor-alone` |
| Nothing hangs, and background work ends under load | **broken**: a catch-up waits for room without end ([long object]) | testers' scripts. Rule `hang` held |
| A request with no quorum ends; none is silent for a minute | **broken**: [slow listing] | *test*. A listing over 250,000 missed deletes took 42 s; more were not tried |
| A long get stays readable | **broken**: [slow reader] | a tester's script: 4 of 8 were cut off. Case `slow-get` passes |
| Weekly scrubs and gets repair damage | **broken** on a full disk: [long object] | a tester's script. Case `rotten-blocks` passes |
| Rot in a commit, the index or the superblocks costs at most that commit | holds | cases `last-commit-rots`, `check-disk-sectors` |
| A failed flush acknowledges nothing; passing read errors destroy nothing | **broken** in a move: [unreadable copy] | *test*. Rules `quorum` and `readable` held, with failing disks |
| Bad bytes and bad disks end no node | holds | rule `died`; case `first-disk-added` |
| Memory is bounded | **broken**: [removed buckets] | case `removed-buckets`. Rule `memory` held |
| An overloaded node says `SlowDown` and keeps serving | **broken**: [shedding lapses], [puts starve] | *test*. Case `overload` passes |
| Copies lie on three nodes and zones, and leave a lost zone | holds | cases `most-of-a-rack`, `drain-keeps-three` |

### S3

| Promise | Verdict | Check |
|---|---|---|
| A request is honoured in full or refused | **broken** after an upgrade: [false repeat] | *test*. Cases `passed-over` and `misread-headers` pass |
| Conditional writes are in order with all other requests | holds | rule `order` |
| One of several racing conditions wins, with no needless 503 | **broken**: [shed puts], [deletes that free nothing] | *test*. Rules `order` and `error` held |
| A copy onto itself undoes nothing | holds | rule `order` |
| Tags belong to one object and undo nothing | holds | rule `order`; cases `failed-put-undoes-tags`, `failed-untagging-returns` |
| An upload is completed or aborted, once | **broken**: after a [rotten claim] it cannot be completed | *test*. Rule `upload` held |
| A failed condition leaves the upload open; parts stay until it ends | holds | rule `upload`; case `failed-completion-undoes-part` |
| Bytes, ranges, parts and metadata are of one put | holds | rule `bytes`; case `one-put` |
| Conditions on reads are honoured | **broken**: [earlier date] | *test*. Rule `date` held, and case `clocks-reach-date` passes |
| Digests are verified, and a cut body stores nothing | holds | case `digests` |
| A copy has its source's bytes of one moment | holds | rule `bytes`; case `copies` |
| Abandoned uploads go, and never early | holds | cases `upload-lifetime`, `room-comes-back` |
| Common clients work unchanged | holds | case `clients-as-they-come`, and boto3 in testers' scripts. The JavaScript SDK and deltalake were not run |

### Operation

| Promise | Verdict | Check |
|---|---|---|
| A clean stop lets requests end, and keeps all data | holds | cases `clean-stop`, `ctrl-c-grace` |
| `status` and the health checks tell the truth | holds | case `etcd-quota-unseen`; testers' scripts |
| A drain keeps three copies; commands touch only the disks named | holds | cases `drain-keeps-three`, `shared-path`, `severed-node` |
| Disks that are restored from a backup serve again | **broken** for unfinished uploads: [late backup] | *test*. Cases `later-backup` and `restore-after-blank` pass |
| A lost or restored registry is noticed, and can be rebuilt | **broken**: *old values*, [lost history], [rebuild after an upgrade] | their cases |
| `accept-survivors` gives up only what is out of reach | holds | case `original-beside-its-backup` |
| A node can move, has no double, and formats only blank disks | **broken**: [twin] | case `blank-clone` |
| Neither etcd's size of requests nor one lost member stops the map | holds | rule `service`; cases `etcd-starved`, `etcd-full` |
| The embedded registry keeps what it has answered | holds | kills in the history check; case `registry-disk-full`. No real power cut |
| `verify` and `check-disk` report all that they meet | holds | cases `verify-reports`, `verify-overlooks`, `check-disk-reports`, `check-disk-overlooks` |
| A bad setting stops the start | holds | case `bad-settings` |
| The oracles excuse only the three limits | **broken**: [excuses] | *test* |

### Security

| Promise | Verdict | Check |
|---|---|---|
| A key reaches only its buckets, and a stranger none that is private | holds | cases `rights`, `host-spelling`, `bucket-made-again` |
| A signed link or form does only what was signed | **broken**: [Version 2 links] | case `version-2-link` |
| Grants hold at once, and revocations for ever | holds | cases `revocation`, `etcd-full` |
| The admin port needs its token, and the console runs no object's script | holds | cases `admin-port`, `console-script`, `console-link-outlives-bucket` |
| Nodes talk in secret, and no secret is logged or left readable | holds | cases `wrong-node`, `secrets` |
| No input ends a node, or costs it far more than the sender | **broken**: [removed buckets] | case `removed-buckets` |
| Clients that hang shut nobody out | holds | cases `declared-space`, `declared-space-gone` |
| No stranger can fill the log | holds | case `log-flood` |

Seven promises that the list lacks held when they were tried on 70c47bb, and have no verdict here. They are about TLS, `possibly-stale` reads, the reach of doubt, `memory_snapshots = false`, a node's start, recovered buckets and restarts of `cairn dev`.

[abandoned write]: bugs/an-abandoned-write-undoes-a-later-one.md#what-is-left
[unreadable copy]: bugs/a-move-erases-unreadable-copies.md#what-is-left
[long object]: bugs/no-room-to-replace-a-long-object.md
[lease]: bugs/tags-starve-a-copy.md
[slow reader]: bugs/a-slow-reader-is-cut-off.md
[slow listing]: bugs/a-listing-takes-a-round-for-each-stale-key.md#reading-each-key-singly
[deletes that free nothing]: bugs/deletes-of-absent-keys-fill-the-headroom.md#deletes-that-free-nothing
[false repeat]: bugs/a-repeated-completion-has-unchecked-claims.md#what-is-left
[shed puts]: bugs/shed-puts-empty-the-table.md
[late backup]: bugs/a-backup-after-the-acceptance.md#what-is-left
[stalled rebuild]: bugs/a-hung-disk-stalls-the-hand-over.md
[survivor behind]: bugs/a-survivor-that-is-behind.md
[survivor alone]: bugs/a-survivor-that-is-alone.md
[no registry]: bugs/two-members-and-no-registry.md
[late node]: bugs/a-node-that-joined-after-the-backup.md
[memory restored]: bugs/machines-turned-back-with-their-memory.md
[tombstones gone]: bugs/every-tombstone-gone-and-the-registry-restored.md
[forgotten floor]: bugs/accepting-after-a-forgotten-floor.md
[rotten claim]: bugs/a-rotten-claim-ends-an-upload.md
[unratified move]: bugs/errors-until-a-move-is-ratified.md
[no room]: bugs/no-room-after-a-node-returns.md
[full disk]: bugs/too-full-to-catch-up.md
[shedding lapses]: bugs/shedding-lapses-between-batches.md
[recovered bucket]: bugs/an-old-disk-removes-a-recovered-bucket.md
[rebuild after an upgrade]: bugs/an-empty-partition-seems-to-have-been-left.md#what-is-left
[removed buckets]: bugs/removed-buckets-add-up.md
[twin]: bugs/a-twin-with-the-same-address.md
[excuses]: bugs/oracle-excuses.md
[Version 2 links]: bugs/a-presigned-url-does-more-than-was-signed.md
[power cut]: bugs/a-restored-registry-is-believed.md#cost
[refused delete]: bugs/a-refused-delete-has-happened.md
[listed part]: bugs/a-listed-part-is-undone.md
[endless hand-over]: bugs/a-hand-over-begins-again-and-again.md
[false trust]: bugs/a-false-trust-registry.md
[unnamed node]: bugs/a-rebuild-without-a-late-node.md
[members that left]: bugs/members-that-left-answer-for-lost-keys.md
[nearly full]: bugs/a-nearly-full-member-is-not-asked.md
[earlier date]: bugs/a-put-after-a-delete-is-dated-before-it.md
[false double]: bugs/a-moved-node-takes-a-restore-for-a-twin.md
[puts starve]: bugs/puts-starve-on-a-node-short-of-processors.md
[lost history]: bugs/a-lost-history-outranks-later-puts.md
[erased record]: bugs/a-leaver-erases-the-only-record-of-a-put.md
