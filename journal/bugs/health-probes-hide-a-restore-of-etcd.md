# Health probes hide the restore of a young snapshot of etcd

Kind: wrong answer. Status: partly fixed. Found by: the review of commit fa590a3d.

## How it showed

A snapshot from ten seconds after setup was restored, and `/health` was asked 100 times before the nodes started. `trust-registry` was then accepted.

## Cause

A restore showed only in that the Raft index had lost its lead over the revision. A probe takes an entry of the log and makes no revision, so each one wins a step of that lead back.

## Fix

The run's key also has Raft's term, which a restore sets back and no probe raises. A lower term shows a restore. So does the same term, if every member has restarted since, as a leader that restarts must be elected again.
The term is read before the processes are, and compared with one that is read after them. Otherwise a restart between the two readings would pass for a restore. The new fields come last, where 0.2.0 ignores them.

These were weighed, by reading, and not built: the ids of the cluster and its members, which a restore with the same flags repeats; padding the log with empty entries, which only takes more probes to undo;
and etcd's count of probes, which each restart resets.

## Where else it was sought

Nothing else reads the Raft index. The embedded registry has no snapshots.

## Test

`health_probes_do_not_hide_the_restore_of_a_young_snapshot` (`cairn/tests/registry/etcd_faults.rs`), and `the_same_term_shows_a_restore_only_if_its_leader_has_surely_restarted`.

## Cost

One more read of etcd when a run begins, and one write after each election.

## What is left

Both signs can be worn away together: by more elections than the old etcd had, and about as many probes as it had revisions, all before a node looks. No sign was found that never fades.
The test is `known_issue_probes_and_elections_together_hide_the_restore_of_a_young_snapshot`.
