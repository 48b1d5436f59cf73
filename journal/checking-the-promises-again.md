# Checking the promises again

At commit 13e223f, somebody who wrote none of the code listed 86 promises of the brief and the documents. After [the fixes](bugs/README.md), other such readers checked later builds against
that list, and against seven promises that it lacked. **At commit b24b012, 55 of these 93 hold and 38 are broken. The history check found nothing there, but staged attacks [lost data](#changes-at-b24b012).** "Holds" means only that no breach was seen.

## The runs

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
| b24b012 | A third hunt: 15 clusters, 828 faults, 1.6 million requests | No wrong answer. [Deletes wedge full disks](#changes-at-b24b012), and `status` understates how full a disk is. |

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

## The verdicts

### Changes at b24b012

One promise holds again: damage no longer passes for an older value, as [erased record] is fixed. Eight that held are broken. The first four were shown or repeated for this entry; the rest are other testers' reports, from real processes.

| Promise | What breaks it |
|---|---|
| Full disks serve gets and deletes | Deletes of absent keys use up the room that catching up needs. After a power cut no disk regains its vote, and 38 of 40 gets and deletes still failed two minutes later. Another tester did the same with tags. |
| `status` tells the truth | It leaves out the index. Disks of small objects refused puts while it showed them 73% full. |
| Crashes and failing disks lose nothing | Tags are changed while a member is away, and the other two copies rot. The member returns, and its intact copy is recorded as lost: 20 of 20 keys. |
| Conditional writes are in order | A failed put that cannot be read for a few seconds later undoes an acknowledged conditional put: 68 of 150 keys. |
| A kill costs no right answer | Behind a proxy that speaks HTTP/1.0, a long copy whose node is killed looks acknowledged. A rename then deletes the only copy. |
| Common clients work unchanged | Some take a long copy's late error for success, with the same result. |
| A request is honoured in full or refused | Eight unusual requests are neither, such as a batch of deletes in Latin-1. |
| Restored disks serve again | Not if survivors were accepted some time before, or the drives have been replaced since the backup. |

Conditions on reads were broken already, and are in one more way: a download that is resumed with a date in `If-Range` can mix two objects that were put in one second.

Each of these cases has since been [fixed](bugs/README.md), and played again on real processes. What remains of them is among the known issues. On 64def3a, a history check (seed 826241: 892 faults, 2.6 million requests) found nothing, and of the 80 cases only the three known issues failed; `secrets` and `crash-in-flight` could be staged only in mended copies, which pass. The verdicts have not been given anew.

### At b1e29d6

The tables below rest on the runs from 4c8f372 to b1e29d6, and on the known issues at c3de009, which has the code of b1e29d6. The linked entries say what has been fixed since. A *rule* is one of the history check's, and a *case* is a staged one. An *experiment* was run once on real processes, **on 70c47bb, and not repeated**. A *test* is the project's own. **Tests were not run for this entry, so those verdicts rest on CI.**
Where a promise is broken, a test, a failing case or rule, or the linked entry shows it; the other checks in its row passed. The restores that give old values or lose a bucket would also mislead reads, listings, conditions and tags; not every row repeats them.

Each cause of a broken promise is among the README's [known issues](../README.md#known-issues). [Power cut] is what a fix cost: the documents now promise less than the list does.
*Old values* stands for five restores: [late node], [memory restored], [false trust], [unnamed node] and [erased record].

### The brief

| Promise | Verdict | Check |
|---|---|---|
| A put is acknowledged only once two replicas have flushed it | holds | rule `quorum`; test `what_a_failed_flush_left_only_in_the_page_cache_is_not_acknowledged_later` |
| It stays readable while one of those disks survives | **broken**: [survivor behind], [survivor alone], [no registry], [recovered bucket], [lost history] | cases `survivor-behind`, `survivor-alone`, `registry-down` |
| Puts, gets and deletes of a key are linearizable | **broken**: *old values*, [lost history] | its known issue's test; rule `order` |
| A get never mixes two values | holds | rule `bytes` |
| An acknowledged delete stays | **broken**: [tombstones gone], [forgotten floor] | its known issue's test; rule `order` |
| An unacknowledged put shows whole or not at all | holds | rules `bytes`, `order` |
| Corrupt bytes are never returned | holds | rule `bytes` |
| Too few replicas mean a refused write | holds | rule `quorum`; case `wrong-node` |
| Crashes and failing disks lose and corrupt nothing | holds | rules `order`, `readable`; test `a_spell_of_failing_reads_under_a_sparse_file_destroys_nothing` |
| Garbage collection at 85% full is safe in a crash | holds | rules `order`, `readable` |
| A crash with 20,000 writes in flight leaves nothing stale or torn | holds | case `crash-in-flight` |
| A failed disk is rebuilt under load, never from a stale copy | **broken**: after a [lost history], an older version is copied over a newer one | its known issue's test; rules `order`, `heals`; cases `hung-disk`, `most-of-a-rack` |
| A kill, pause, cut or restart costs no right answer | holds | rule `order`; case `failed-put-undoes-tags` |
| An old or empty disk catches up before it answers | **broken**: *old values* | its known issue's test; rule `order` |
| Confirmed data is never lost | **broken**: [late node], [recovered bucket], [lost history], [rotten claim] | its known issue's test; rules `order`, `upload`, `readable` |
| The cluster works on when machines fail | **broken**: [no registry], [unratified move], [full disk], [no room] | its known issue's test; rule `service` |
| Objects of 4 KB to 2 GB are served | holds | rule `bytes`; cases `large-put`, `large-multipart` |
| The real store is tested against a plain map, under faults | holds | test `any_scenario_conforms` |
| Crash safety comes from the order of writes to extents | holds | test `leaving_out_any_kind_of_edge_is_caught` |
| One command starts real processes that a client can use | holds | every cluster here began with `cairn dev` |

### Answers

| Promise | Verdict | Check |
|---|---|---|
| Two flushes before the answer, and readable while one survives | **broken**: [survivor behind], [survivor alone], [no registry], [recovered bucket], [lost history] | cases `survivor-behind`, `survivor-alone`, `registry-down` |
| Heads too are linearizable, through any node | **broken**: *old values* | its known issue's test; rules `order`, `bytes` |
| Deletes stay, and failed puts are all or nothing | **broken**: [tombstones gone], [forgotten floor] | its known issue's test; rule `order` |
| A refused write has done nothing | holds since [too large] was fixed | rules `order`, `upload` |
| A failed write never undoes a later, acknowledged one | **broken**: [lost history] | its known issue's test; rules `order`, `upload`; cases `failed-put-returns`, `failed-untagging-returns` |
| Damage never passes for absence or an older value | **broken**: [erased record] | its known issue's test; rules `bytes`, `order` |
| With one disk in reach, no read or write succeeds | holds | rule `quorum`; case `wrong-node` |
| A node that returns, even with an old disk, gives no wrong answer | **broken**: *old values* | its known issue's test; rule `order` |
| A write is not denied while a disk has it, but for three limits | **broken**: *old values*, [recovered bucket], [lost history] | its known issue's test; rule `order`; case `restored-registry` |
| A listing shows all acknowledged writes and deletes, or fails | holds | rules `order`, `bytes` |
| Only an empty bucket is removed | **broken**: [recovered bucket] | its known issue's test; case `bucket-removal` |
| No answer depends on a clock | **broken**: [earlier date] | its known issue's test; rule `date`; case `wrong-clock` |
| A restored registry alone undoes no write | holds | rule `order`; case `restored-registry` |
| A possible last copy is never erased | **broken**: [recovered bucket], [lost history]; by reading, [rotten blocks] | its known issue's test; rule `readable` |
| Tombstones go soon, and no value returns when they do | **broken**: [forgotten floor]. How soon: not checked | its known issue's test; rule `order` |
| An object gives errors only in the listed cases | **broken**: the list has grown, by [power cut], [rebuild after an upgrade] and [members that left] among others | their tests; rules `error`, `readable`; case `failed-put-rots` |

### Service and healing

| Promise | Verdict | Check |
|---|---|---|
| Service goes on with one node away | **broken**: [unratified move], [full disk] | its known issue's test; rule `service` |
| Service goes on with the registry down | holds | rule `service` |
| After a power cut, one node may stay away | **broken** if the registry went down too: [power cut] | test `nodes_that_lose_power_with_etcd_wait_for_the_last_one_or_for_an_operator`; case `one-never-returns` |
| Full disks serve gets and deletes, and reuse freed room | holds | case `complete-wedges`; test `a_full_disk_refuses_puts_serves_gets_and_takes_puts_again_after_deletes` |
| The cluster heals in minutes with no operator | **broken**: [power cut], [survivor alone] | rule `heals`; case `survivor-alone` |
| Failed and silent disks are given up and rebuilt | holds since [stalled rebuild] was fixed | rule `heals`; cases `hung-disk`, `etcd-quota`, `no-majority` |
| A current last disk restores everything; one that is behind gives errors | holds if the other two are known to be lost; otherwise see [survivor alone] | rule `readable`; case `last-commit-rots`; the experiment on doubt, below |
| Nothing hangs, and background work ends under load | holds since [stalled rebuild], [endless hand-over] and [hidden tombstone] were fixed | rules `hang`, `heals`; case `memory` |
| A request with no quorum ends; none is silent for a minute | holds. The 5 s for a step: not checked | rule `hang`; case `late-part` |
| A long get outlives an overwrite | holds | case `slow-get` |
| Weekly scrubs and gets repair damage | holds since [no scrub] was fixed | case `rotten-blocks`; test `a_full_disk_of_16_tb_is_scrubbed_within_a_week_and_not_much_faster` |
| Rot in a commit, the index or the superblocks costs at most that commit | holds | cases `last-commit-rots`, `check-disk-sectors`; test `a_device_that_has_grown_survives_a_torn_first_superblock_area` |
| A failed flush acknowledges nothing; passing read errors destroy nothing | holds | rule `quorum`; test `a_spell_of_failing_reads_under_a_sparse_file_destroys_nothing` |
| Bad bytes and bad disks end no node | holds | rule `died`; case `first-disk-added` |
| Memory is bounded | **broken**: [removed buckets] | its known issue's test; rule `memory`; cases `memory`, `list-memory`, `large-put` |
| An overloaded node says `SlowDown` and keeps serving | **broken** on very slow disks: [shedding lapses]; and on a small share of a processor: [puts starve] | its known issue's test; case `overload` |
| Copies lie on three nodes and zones, and leave a lost zone | holds | case `most-of-a-rack` |

### S3

| Promise | Verdict | Check |
|---|---|---|
| A request is honoured in full or refused | holds | case `passed-over` |
| Conditional writes are in order with all other requests | holds | rule `order` |
| One of several racing conditions wins, with no needless 503 | holds | rules `order`, `error`; test `conditional_writes_of_two_keys_do_not_make_each_other_fail` |
| A copy onto itself undoes nothing | holds | rule `order`; test `a_copy_onto_itself_is_not_given_the_tags_of_an_earlier_object` |
| Tags belong to one object and undo nothing | holds | rule `order`; cases `failed-put-undoes-tags`, `failed-put-returns-over-tags` |
| An upload is completed or aborted, once | **broken**: after a [rotten claim] it may never complete | its known issue's test; rule `upload`; case `lost-upload` |
| A failed condition leaves the upload open; parts stay until it ends | holds since [listed part] was fixed | rule `upload`; case `failed-completion-undoes-part` |
| Bytes, ranges, parts and metadata are of one put | holds | rule `bytes`; case `one-put` |
| Conditions on reads are honoured | **broken**: [earlier date] | its known issue's test; rule `date`; case `wrong-clock` |
| Digests are verified, and a cut body stores nothing | holds | case `digests` |
| A copy has its source's bytes of one moment | holds | rule `bytes`; case `copies` |
| Abandoned uploads go, and never early | holds | case `upload-lifetime`; the hunt, in which 12 KB at most stayed on each disk once all objects were deleted |
| Common clients work unchanged | holds | tests `boto3_can_use_buckets_objects_and_listings`, `the_aws_cli_works`, `the_javascript_sdk_works`, `rclone_and_restic_work`, `s3cmd_works`, `delta_lake_takes_appends_from_concurrent_writers` |

### Operation

| Promise | Verdict | Check |
|---|---|---|
| A clean stop lets requests end, and keeps all data | holds | cases `clean-stop`, `ctrl-c-grace` |
| `status` and the health checks tell the truth | holds since [wrong advice] and [other advice] were fixed | cases `etcd-quota-unseen`, `hung-disk` |
| A drain keeps three copies; commands touch only the disks named | holds. The copies during a drain were not counted | rule `heals`; cases `shared-path`, `severed-node` |
| Disks that are restored from a backup serve again | holds since [slow backup] was fixed | cases `restore-after-blank`, `restore-after-format`, `removed-bucket-restored` |
| A lost or restored registry is noticed, and can be rebuilt | **broken**: *old values*, [recovered bucket], [lost history], [rebuild after an upgrade] | its known issue's test; rule `heals`; cases `all-folders-lost`, `rebuild-over-other-cluster` |
| `accept-survivors` gives up only what is out of reach | holds | case `original-beside-its-backup` |
| A node can move, has no double, and formats only blank disks | **broken** if a copy starts while the node is down, or before any peer has called it: [twin] | its known issue's test; cases `node-identity`, `same-advertised-address`, `restore-at-new-addresses` |
| Neither etcd's size of requests nor one lost member stops the map | holds | rule `service`; cases `etcd-starved`, `etcd-full` |
| The embedded registry keeps what it has answered | holds | case `registry-disk-full`; test `a_file_cut_anywhere_keeps_every_whole_flush` |
| `verify` and `check-disk` report all that they meet | holds | cases `verify-reports`, `verify-overlooks`, `check-disk-reports`, `check-disk-overlooks`, `export-beyond-lost-leaf` |
| A bad setting stops the start | holds | case `bad-settings` |
| The oracles excuse only the three limits | **broken**: [excuses] | its known issue's test |

### Security

| Promise | Verdict | Check |
|---|---|---|
| A key reaches only its buckets, and a stranger none that is private | holds | cases `rights`, `host-spelling`, `bucket-made-again` |
| A signed link or form does only what was signed | **broken**: [Version 2 links] | its known issue's test; cases `presigned`, `forms`, `presign-overrides` |
| Grants hold at once, and revocations for ever | holds since [withdrawn right] was fixed | test `a_withdrawn_right_does_not_return_with_a_restored_registry`; cases `revocation`, `etcd-full` |
| The admin port needs its token, and the console runs no object's script | holds | cases `admin-port`, `console-script`, `console-link-outlives-bucket` |
| Nodes talk in secret, and no secret is logged or left readable | holds | case `wrong-node`; `secrets`, staged as above |
| No input ends a node, or costs it far more than the sender | **broken**: [removed buckets] make the map grow, by up to 2 MiB for each key | its known issue's test; cases `list-memory`, `delete-echo`, `hash-flood` |
| Clients that hang shut nobody out | holds | cases `declared-space`, `declared-space-gone` |
| No stranger can fill the log | holds | case `log-flood` |

### Added to the list since

| Promise | Verdict | Check |
|---|---|---|
| Every port can speak TLS | holds | experiment: with `--tls`, none of ten listening ports answered in the clear; test `both_clients_and_our_own_commands_work_over_tls` |
| A `possibly-stale` read gives what is left | holds | experiment: a get, a head and a listing failed without the header and worked with it; test `the_value_before_a_lost_one_can_be_had_as_possibly_stale_until_the_key_is_written` |
| Doubt stays in its partition | holds | experiment: after one missed write and two lost disks, only that key's partition of 104 gave errors; test `a_missed_write_puts_only_its_own_partition_in_doubt_and_each_is_accepted_by_itself` |
| With `memory_snapshots = false`, two members serve reads with no registry | holds for versions that the node has seen; for others see [no registry] | experiment: 48 of 48 gets were right, and none was served with the default |
| A node that has started accepts no key and finds no bucket until most nodes confirm the catalog | holds | experiment: alone it gave 503, and with a peer it served; test `a_restored_registry_does_not_bring_a_revoked_key_back_while_the_disks_are_closed` |
| A recovered bucket is private | holds | experiment: a public bucket was removed and its disks restored. Strangers and a former guest were refused |
| `cairn dev` restarts with its data | holds | experiment: after Ctrl-C, and after a kill of everything; test `a_restart_keeps_the_data_and_the_keys_and_may_grow_the_cluster` |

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
[wrong advice]: bugs/wrong-advice-during-a-rebuild.md
[shedding lapses]: bugs/shedding-lapses-between-batches.md
[recovered bucket]: bugs/an-old-disk-removes-a-recovered-bucket.md
[rebuild after an upgrade]: bugs/an-empty-partition-seems-to-have-been-left.md#what-is-left
[removed buckets]: bugs/removed-buckets-add-up.md
[twin]: bugs/a-twin-with-the-same-address.md
[excuses]: bugs/oracle-excuses.md
[Version 2 links]: bugs/a-presigned-url-does-more-than-was-signed.md
[withdrawn right]: bugs/a-withdrawn-right-returns.md
[power cut]: bugs/a-restored-registry-is-believed.md#cost
[refused delete]: bugs/a-refused-delete-has-happened.md
[listed part]: bugs/a-listed-part-is-undone.md
[endless hand-over]: bugs/a-hand-over-begins-again-and-again.md
[false trust]: bugs/a-false-trust-registry.md
[unnamed node]: bugs/a-rebuild-without-a-late-node.md
[members that left]: bugs/members-that-left-answer-for-lost-keys.md
[other advice]: bugs/advice-that-misleads-an-operator.md
[slow backup]: bugs/a-slow-backup-lacks-objects.md
[rotten blocks]: bugs/a-different-block-rots-in-each-copy.md
[too large]: bugs/a-refused-delete-has-happened.md#a-put-was-too-large-and-was-stored
[no scrub]: bugs/the-scrub-never-reaches-the-end.md
[nearly full]: bugs/a-nearly-full-member-is-not-asked.md
[earlier date]: bugs/a-put-after-a-delete-is-dated-before-it.md
[false double]: bugs/a-moved-node-takes-a-restore-for-a-twin.md
[puts starve]: bugs/puts-starve-on-a-node-short-of-processors.md
[lost history]: bugs/a-lost-history-outranks-later-puts.md
[erased record]: bugs/a-leaver-erases-the-only-record-of-a-put.md
[hidden tombstone]: bugs/a-hidden-tombstone-stalls-a-hand-over.md
