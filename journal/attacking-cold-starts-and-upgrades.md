# Attacking cold starts and upgrades

An independent check of [the cold start](a-power-cut-needs-no-operator.md), [shared rounds](waiting-clients-keep-the-cluster-down.md) and [upgrades](feature-levels.md), by somebody who wrote none of them.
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

