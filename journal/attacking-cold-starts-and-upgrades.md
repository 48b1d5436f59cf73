# Attacking cold starts and upgrades

An independent check of [the cold start](a-power-cut-needs-no-operator.md), [shared rounds](waiting-clients-keep-the-cluster-down.md) and [upgrades](feature-levels.md), by a model that wrote none of them.
All ran on real processes with three members of etcd 3.4.23, unless it says otherwise. Builds had debug assertions, and the load on the machine's 32 cores was 85 to 200.
Clients put, overwrote, deleted and read throughout, and each answer was held against the key's last acknowledged write.

## What broke

**A node that missed `never-restored false` went on reading by the word.** The change was ratified, but fenced nothing. So a coordinator that was away just then still took the answer of any two members, with no third and no registry.
If it has no disks, `status` says that the cluster is whole meanwhile, and the manual then allows a backup. A wrong answer would also take two members that go back with their memory, which was not staged.
Taking the word back now fences every partition, as closing a bucket does. `a_node_that_missed_the_taking_back_of_the_word_does_not_read_by_it` failed on 24 of 24 seeds before.

## Cold starts with `--never-restored`

No answer was wrong. Where keys waited, all were right once the dead node was back.

| Fault | Outcome |
|---|---|
| Power cut with one node of 6 dead, also with a second cut about when the cluster starts | Serves in 10 to 11 s |
| A rack of 3 nodes in 9, and its member of etcd, stay dead | Serves in 11 s |
| The dead node was behind | Serves in 11 s |
| One node is dead, and another was behind | 184 of 778 keys wait |
| One is dead, and another was paused for the second before the cut | 8 of 1,019 keys wait. The manual now says so. |
| One is dead, and another has a blank drive, is wiped, or has an old disk | 6 to 11% of keys wait |
| The word is taken back with a node paused, then a cut | It waits, and starts when the word is given again |
| A cut after etcd's members were defragmented, restarted in turn, all replaced, grown to five, shrunk to three, or left to lag; etcd killed again and again as it starts | No false alarm from the Raft index |
| `etcdctl snapshot restore` with all nodes down | It waits and refuses `trust-registry`. After `rebuild-registry` all is there, also a bucket from after the snapshot. |
| etcd is moved by a snapshot while nodes run, then a cut with a node dead | Serves in 11 s |
| 1,765 changes of buckets, CORS rules and keys, each read at once through a random node, while nodes and etcd's members are paused | None stale |

`--listen-client-http-urls` was not tried, as no etcd that has it was to be had.

## Upgrades from 0.1.0

Six nodes were filled by d2576b7 through a wiped disk and a power cut, with open uploads, tags, CORS rules and a revoked key. In all but the first way below, a node was down and partitions were moving.

1. By the changelog, word for word.
2. All nodes are killed.
3. etcd is killed too. That needs `trust-registry`, as a node is down.
4. The registry had been rebuilt under the old build.
5. The node that was down starts with the old build first.
6. Node by node, against the changelog. Most requests fail until the last node is done.
7. etcd is lost during the stop, and the new build rebuilds it.
8. So is every `state_dir`. Access keys, public reading and CORS rules are then gone, as the runbook warns.

Each ran before and after the change to disk format 4, with 1,100 to 2,400 keys. Every key was right, and every upload could be completed. The first run of way 8 checked no key, as its script made no new access key.
`raise-level` refused while a node had not been heard from, and outlasted a kill of the node that ran it. The old build refused an upgraded node's files.

No node logged another map than its proposer's. The checksum rests on `imbl`'s `diff` finding every change, so that was tried apart: none of 600,000 random diffs, of maps with up to 60,000 possible keys, was wrong.

## The tests that were changed

| Test | Verdict |
|---|---|
| `without_the_registry_requests_for_the_current_map_share_paced_rounds` | Looser than its first form, which was new too. It still bounds the rounds by time, and would fail at 23,000 calls. |
| `a_word_that_was_taken_back_stays_so_through_a_rebuild` waits for saved maps | It hides no bug. Without the wait, 2 of 201 seeds lose the registry in the cluster's first 0.2 s, and the rebuild names the node and the remedy. |
| `expect_a_new_run` | As strict, but blind to a false sign of a restore. Its first caller now demands that only a snapshot shows. |
| The simulated operator rebuilds when a restore shows | Fair: `status` asks for that, and the simulated registry shows no false sign. It also rebuilds where running nodes could have gone on, which one scene covers. |
| Two tests restore etcd from a copy of its data, and not from a snapshot | As strict. A snapshot is now refused before their fault, and other tests demand that. |

## The check of the promises

Commit 2d9f4b93, seed 48213, ten minutes: 373,143 requests and 584 faults. No answer was wrong, but **the rule that the cluster heals broke once**. A put failed, reached one disk and rotted there, all nodes were killed,
and the value before it then gave an error. That is [what was left of an older bug](bugs/rotten-failed-put-after-a-power-cut.md#what-is-left), which no known issue named. It takes a member that is behind.
The record does not show the marks, so that cause is inferred. The episode alone did not fail in 27 tries, nor in 20 on 0.1.0. With another node paused or killed shortly before, it failed in 1 of 10 tries, and in 1 of 17 on 0.1.0.
The log of a loss now names the members that are behind, and there it named the paused one.

Commit 1ce80408, seed 77351, ten minutes: 2,215,323 requests and 801 faults, and every rule held. Nothing in between mended the failure above, so it can come again.

A release build of 20fb8063's code, seed 387026, ten minutes: 2,279,891 requests and 876 faults, and every rule held. The case of overload below passed there too, on six cores of its own.
That code also ran 223,263 fresh `cluster` seeds (179,743 of them from 71073112209934) and 225,131 of `store` (129,131 from 246817602073252), with no violation.

Of the 80 cases from earlier reviews, 74 passed on 2d9f4b93.

| Case | Why not |
|---|---|
| Two disks are gone and the third is alone, or behind; the registry is down with a node | Known issues, as in 0.1.0 |
| A node's identity | The case took the word "lost" in the new warning about power cuts for a lost disk. With that one sentence skipped it passes. A second model read that change, and found it as strict. |
| Overload | Failed: it served 87 of its 612 requests a second. Side by side, this build then served 33 of 867, and a release build of 0.1.0 120 of 962. **Not settled**, as the machine was never quiet. |
| A crash with 20,000 writes in flight | **Not staged**: side by side, this build reached 18,652 and 0.1.0 9,243. |

## Waiting clients

The study's script on 24 nodes of 12 disks, each form on 4 cores that other work shared. It fails if the seconds until gets succeed differ by more than 5. **Two of six runs failed.**

| What holds up the start | Commit | No clients | 500 gets/s | 1,000 gets/s | |
|---|---|--:|--:|--:|---|
| etcd starts late | d3fe6d53 | 7.1 | 10.2 | 10.4 | passed |
| | 1ce80408 | 10.4 | 12.5 | 15.0 | passed |
| A disk is away | d3fe6d53 | 6.7 | 8.7 | 8.5 | passed |
| | 1ce80408 | 4.7 | 7.3 | 10.3 | **failed** |
| Two racks start late | d3fe6d53 | 6.4 | 11.2 | 6.2 | **failed** |
| | 1ce80408 | 8.5 | 11.5 | 11.6 | passed |

The cluster never stayed down, and clients that waited added under one core to its work. But they cost it 2 to 5 s in most runs, and the cause of that was not found.
One candidate: a round that cannot find a majority any more still waits for its last answer, for up to 5 s, and the next round waits for it.

At 20fb8063 each form ran once more, now with its 4 cores to itself, as in the study. All three passed. The cost of waiting clients is smaller then, but the margin is still thin.

| What holds up the start | No clients | 500 gets/s | 1,000 gets/s |
|---|--:|--:|--:|
| etcd starts late | 8.6 | 9.9 | 9.8 |
| A disk is away | 5.3 | 8.0 | 9.6 |
| Two racks start late | 8.0 | 8.8 | 8.3 |
