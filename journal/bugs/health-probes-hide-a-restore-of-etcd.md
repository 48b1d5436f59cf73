# Health probes hide the restore of a young snapshot of etcd

Kind: wrong answer. Status: partly fixed, and the rest cannot be. Found by: the review of commit fa590a3d.

## How it showed

A snapshot from ten seconds after setup was restored, and `/health` was asked 100 times before the nodes started. `trust-registry` was then accepted.

## Cause

A restore showed only in that the Raft index had lost its lead over the revision. A probe takes an entry of the log and makes no revision, so each one wins a step of that lead back.

## A fix that failed

Commit ba196c19 also noted Raft's term, which a restore sets back and no probe raises. A lower term was taken for a restore. So was the same term, if every member had restarted since.

A tester of backups showed that this takes a healthy etcd for a restored one. One member of three was paused, the others and the nodes were killed and returned, and the paused one caught up by a snapshot of Raft's.
In 5 of 12 runs no disk then opened, and `trust-registry` was refused; before that commit, in 0 of 8. In etcd 3.4.23 the term in a read's header is that of the last entry that the member applied, and a snapshot does not set it: the members gave 2, 5 and 5.
The wrong guess was that a linearizable read gives the present term.

That commit was undone. It gave a total outage after ordinary faults, while the old bug takes a restore and an operator's false word.

These were weighed, by reading, and not built: the ids of the cluster and its members, which a restore with the same flags repeats; padding the log with empty entries, which only takes more probes to undo;
and etcd's count of probes, which each restart resets.

## Fix

The same check, with a term that can be believed. That of `Maintenance/Status` cannot: in 5 of 5 runs of the case above it was as old as a read's. The term in the answer to a write was right in all five, as the member must have applied that entry.
It may answer just before it notes the term, so two writes go through one member, and the second counts. They put the run's key as it is, and are made only if a read's term suggests a restore. Only etcd 3.4.23 was tried.

A tester of that fix showed that an equal term still passed if the restore had a new `--initial-cluster-token`. Its members then have new ids, and none counted as restarted. Now a member that is not on record does, as it cannot be the old term's leader.
New ids alone are no sign, as members can be replaced one by one. The test is `a_process_is_new_if_its_member_has_restarted_or_has_a_new_id`, since three real members reach an equal term only by chance.

## Where else it was sought

Nothing else reads the Raft index. The embedded registry has no snapshots.

## Test

`health_probes_do_not_hide_the_restore_of_a_young_snapshot`, and for the fix that failed `a_member_that_has_caught_up_by_a_snapshot_does_not_pass_for_a_restored_one` (`cairn/tests/registry/etcd_faults.rs`).
The former expected failure left the number of elections to chance, and so would now pass or fail by chance. Its two successors each fix that number.

## Cost

Two more fields in the run's key, which an earlier release ignores and drops. Two writes to etcd for each node that suspects a restore.

## What is left

The restored etcd may have had more elections than the old one, as well as the probes. A young etcd has had few, and members that start one by one without `--pre-vote` hold several.
`known_issue_probes_and_elections_together_hide_the_restore_of_a_young_snapshot` shows it.
The tester also showed that an equal term passes while one member is down. That member could be the old leader, cut off from this client alone.

## Why the rest cannot be fixed

The review of commit 13063706 gave two runs. In one, all lose power at time *t*, and node A never returns. In the other, A and B take a put after *t*, all but A are restored to *t*, and probes and elections bring the new etcd's index and term to those of the first.
A model that had not written this checked it, on etcd 3.4.23 with one member. It brought a restarted and a restored etcd to revision 21, index 58 and term 4. It then compared their status, members, keys, leases, alarms, the hash of their databases, and some 85 series of `/metrics`: all but timings and those of Go, gRPC and the process.

**As it was given, the proof is not exact.** Two series differed, since a member replays its log at each start:

| Series | Restarted | Restored |
|---|---|---|
| `etcd_debugging_store_writes_total{action="create"}` | 1, for the entry that added the member | Absent, as the log begins at a snapshot |
| `etcd_debugging_store_reads_total{action="get"}`, the probes | 31 | 51 |

**It needs one more step:** let both etcds have made a snapshot of Raft's, as each does after `--snapshot-count` entries. Nothing before that is replayed. In four such pairs, with a count of 1 to 10, the first series was absent from both, and the second differed by one or not at all.
The rest differed only in counts of flushes and bytes, and once by a page of the file, which also vary between equal runs. So the sign fades in a healthy etcd too. A rule on it would take that for a restored one, as the fix that failed did.

Nothing that Cairn writes can help: keys, leases and alarms are all in the snapshot, and writes move the index and the term only as probes and elections do.

**One sign could be planted,** outside the keys. A restore drops etcd's list of members, so a learner that never starts would be missed: it outlasted a restart, and not a restore. That was not built.
It takes the only place for a learner, which an operator needs to replace a member (a second was refused), and whoever removes it makes a restart look like a restore. Nor would it end the wrong answer, since the same restore by a copy of the folders keeps the learner.

So the proof holds for every design that leaves etcd's membership alone, and the stale read is one more form of [a false word](a-false-trust-registry.md). An error in both runs means deleting `trust-registry`, after which a power cut and one dead node stop the cluster until that node is given up.
