# Trying the upgrade to level 4

A tester who wrote none of the changes ran commit 3cb8f18a on real processes, beside a build of 13063706. Later commits were not tried.
Each cluster had one real etcd and its own network namespace. The disks were files in memory, so no run says anything about flushes. No code had to change.

## The upgrade

The old build's `setup` founded five nodes of two disks, off loopback and without TLS. They got 536 versions, locks, rules, keys and ten open uploads, of which 1,536 answers were recorded.
Nine clients with no retries then ran beside every step, with two dotted host names, and another followed boto3's Version 2 links. As a balancer would, they left a node 2 s before it was stopped or killed.

| Run | Requests | Failed or wrong | Answers that differ |
|---|--:|--:|--:|
| `setup --memory-snapshots false`; two nodes forward; one of each build killed, and a disk of each replaced; all forward, all back, all forward; `raise-level`; a scrub | 13,702, and 1,066 by links | 0 | 0 in 5 comparisons |
| All forward with no answer to `memory_snapshots`; the refusal's remedy, with `true`; `raise-level`; a scrub | 7,874, and 558 by links | 0 | 0 in 4 |
| Four nodes: twelve kills, after each of which the node had the other build, and three with the loss of `state_dir`. A slip in the script ended it before the last reading of all keys. | 11,848 | 0 | Not compared |
| Two nodes of each build: etcd lost, and rebuilt through a new node and through an old one | 4,957 | 0 | Not compared |

In the first two, `cairn_map_mismatch` stayed 0, all locks held, the uploads could be completed, and the old build refused level 4. Encryption worked once each node had been given `master.key`, with no restart.
`raise-level` refused for old nodes, for hosts and for `memory_snapshots`, and each remedy worked, `never-restored` too.

Also right:

- A backup by the old build, restored by the new with no etcd and no `state_dir`.
- A `dev` folder of the old build reached level 4 by itself, with its data and keys.
- `cairn dev`, its printed line and the AWS CLI 1.45: `mb`, `cp` of 6 bytes and of 40 MB, `ls`, `presign` with curl, and `rm`.
- `setup` again on 16 kinds of old cluster. It refused three, as the changelog says: two tabs before a zone, a `lifecycle_day` and a path with `$`.

## What an operator may stumble over

| What | Outcome |
|---|---|
| The changelog's steps come before its word on `memory_snapshots`, so one who follows them in order restarts every node twice. | The guide's first step now says so. |
| The old `cairn admin save-settings` fails at level 4, with `unknown variant`. | The guide now has the new build installed there too. |
| With etcd on a machine of its own and one member, `safe-to-stop` refuses from the second node on, as a new node then answers. | As the changelog says; the refusal names `--etcd-stays`. |
| A host that only one node has served is not named if that node is down during `raise-level`, and then gets 400. | The guide says "running nodes". `add-host` mended it within a second. |
| After `accept-time` on one node at level 3, and then `raise-level`, the others refused puts with a default retention for up to 45 s more. | They learn the count by themselves. The runbook has the command repeated on each. |
| A listing that arrives as all nodes start after a power cut can wait 6 s and get 503. | Not new: in eight cuts each, the old build did so twice, the mixture twice and the new build once. The cause was not sought. |

The last first looked like a regression, as it showed in both mixed runs and in neither of two old ones.

## The scripts of the review of commit fa590a3d

They ran unchanged, five at a time, and none was given an old default.

| Scripts | Pass | Fail | Not run |
|---|--:|--:|--:|
| Lost data and wrong answers | 41 | 0 | 0 |
| Security | 11 | 0 | 0 |
| Hangs, healing and restores | 21 | 1 | 1 |

- **One fails, as its runbook has changed.** It settles a disputed version under a compliance lock by putting the key again and deleting the version, which the lock forbids. The runbook now says `settle-disputes keep`.
  A copy that runs this passes, and also demands that every version has its id and bytes and cannot be deleted. Nobody else has checked that copy.
  The repository's test is `so_do_snapshots_of_running_nodes_once_their_disputes_are_settled`: it keeps a locked version, and compares it and the listings with those of before.
- **One was not run,** as it needs a build of 0.1.0: that of [a backup which diverges](bugs/a-backup-of-0-1-0-diverges.md).
- That of [health probes](bugs/health-probes-hide-a-restore-of-etcd.md) passes, though the bug is only partly fixed.

Not tried: an upgrade with TLS or behind a real balancer, an etcd of three members, wrong clocks during an upgrade, and disks of releases before 13063706.
