# Health probes hide the restore of a young snapshot of etcd

Kind: wrong answer. Status: open. Found by: the review of commit fa590a3d.

## How it showed

A snapshot from ten seconds after setup was restored, and `/health` was asked 100 times before the nodes started. `trust-registry` was then accepted.

## Cause

A restore showed only in that the Raft index had lost its lead over the revision. A probe takes an entry of the log and makes no revision, so each one wins a step of that lead back.

## A fix that failed

Commit ba196c19 also noted Raft's term, which a restore sets back and no probe raises. A lower term was taken for a restore. So was the same term, if every member had restarted since.

A tester of backups showed that this takes a healthy etcd for a restored one. One member of three was paused, the others and the nodes were killed and returned, and the paused one caught up by a snapshot of Raft's.
In 5 of 12 runs no disk then opened, and `trust-registry` was refused; before that commit, in 0 of 8. In etcd 3.4.23 the term in a read's header is that of the last entry that the member applied, and a snapshot does not set it: the members gave 2, 5 and 5.
The wrong guess was that a linearizable read gives the present term.

The commit is undone. It gave a total outage after ordinary faults, while the old bug takes a restore and an operator's false word.

These were weighed, by reading, and not built: the ids of the cluster and its members, which a restore with the same flags repeats; padding the log with empty entries, which only takes more probes to undo;
and etcd's count of probes, which each restart resets.

## Where else it was sought

Nothing else reads the Raft index. The embedded registry has no snapshots.

## Test

`known_issue_health_probes_hide_the_restore_of_a_young_snapshot` (`cairn/tests/registry/etcd_faults.rs`).

## Cost

None.

## What is left

All of it. It takes about as many probes as the old etcd had revisions, before a node looks.
The fix to try is the same check with the term from `Maintenance/Status`. That is one member's own view, so it must first be tried on lagging and cut-off members of each supported etcd.
