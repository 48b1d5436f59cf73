# A registry that is restored together with machines is believed, and old values are served

Kind: wrong answer. Status: fixed. Found by: not recorded; it was already known at commit 13e223f.

## How it showed

A and B acknowledge a put. The registry and B's machine are restored to before it, and A is away. B and C serve the old value, and when A returns its put can undo newer ones.
It showed on real processes, with the embedded registry and with etcd, and the long audit failed on it. Reading found two more ways in: A's disk was still being opened and its folder had gone back too;
or the only node that knew better had had its disk declared lost, and was not asked.

## Cause

Compare two runs. In one, the nodes and the registry lose power at time t, and A never returns. In the other, A and B flush a put after t, all but A is restored to t, and A is away. All that can be reached is the same in
both. Cairn promised to serve in the first, so it was wrong in the second. One promise had to give, and for every key, since in the second run any partition may have moved to A.

## Fix

The argument needs the registry **and** a node to go down, so only such a node [waits](../../crates/recovery/README.md#when-the-registry-restarts), until every node has been heard or an operator runs `trust-registry`.

| Considered | Why not |
|---|---|
| Freeze the map after any restart of the registry | With one node away that stops service for no gain: a node that kept running has its vow. |
| Stop at every node's agreement | A put that all three flushed changes no map. If A agrees and then dies, B and C merge without it. Hence the mark *unvouched*. |
| Tell a restore of etcd by its cluster id, term, revision or a lease | Measured on 3.4.23: a restore leaves each as a restart of all members would. Only the members' start times set both apart from an election or a rolling restart. |

What is left: [a node that joined after the backup](a-node-that-joined-after-the-backup.md), and [machines that go back with their memory](machines-turned-back-with-their-memory.md). A wrong `trust-registry` brings the fault back.

## Test

The scenes of `crates/sim/tests/cluster/registry_runs.rs`. Six of them also run without `Rule::RegistryRuns` or `Rule::UnvouchedDisks`, and must then break a promise. Random runs now restart the registry, alone and with nodes, and restore it with
machines; the oracle's excuse for this fault is gone. On real etcd: `a_run_outlasts_a_rolling_restart_but_no_restart_of_all_members_and_no_restore` and
`nodes_that_lose_power_with_etcd_wait_for_the_last_one_or_for_an_operator`. In the audit: `two_machines_and_the_registry_go_back_while_the_third_is_away` and `the_registry_and_one_machine_forget_a_rebuild`.

## Cost

- **Availability.** After a power cut that takes the registry too, one node or disk that stays away stops everything until an operator acts. Among 1,800 disks that will be usual. If all return, each disk needs a round with both
  peers, even after a clean stop, and the start takes a second or two longer (by the timers; not measured). The first start after an upgrade from a release with no runs is such a start.
  **Later**, an operator could [say once that nothing is ever restored](../a-power-cut-needs-no-operator.md), and a restore of etcd's own snapshot was found to show in its Raft index.
- **Load.** Each node reads one more key of the registry a second. The controller reads each etcd member's metrics, some 150 KB, every 4 s.
- **Formats.** A field in each report and in each disk of the map, two kinds of change, two calls to the registry, and a key in etcd.

## Attacks

Attacked: on real processes, with etcd 3.4 over TLS: a copied folder and `snapshot restore`, each with two machines; a rolling restart, paused members, power cuts, and each way out in the guide. `cairn dev` was restarted with disks deleted, old, cut short or overwritten.
In the simulator: a second restore during the vouching, a rebuild after which the third member dies, and old disks whose nodes keep restarting while they wait. Those held. These did not:

- **An old value was served** when the nodes listed two of etcd's three members, and one of those was left running while the others were restored. Its process was on record, so the run went on. A member with no leader was then passed over
  (`a_member_that_was_left_running_does_not_hide_that_the_others_were_restored`), which [was not enough](a-left-over-member-hides-a-restore.md).
- **The guide's upgrade never ended** with a node that was given up or had never started. It now has a step for that.
- **Setting the clock looks like a restart**, as etcd works out its start time anew for each page. Seen when a step of the clock moved all three by a second. That [has since been mended](a-step-of-the-clock-ends-a-run.md).
- A disk file of `cairn dev` that is overwritten with a copy of another counts as a disk that stays away. Nothing is served until an operator acts.
- **Older tests of a second history no longer made one**, as their lone node now waited: two in `faults/restored.rs` and two of the audit. An operator now trusts the registry in them by mistake. Three also took the advice about `trust-registry` for the complaint of a restore.
- **Random runs did not guard this fix.** With `Rule::RegistryRuns` left out, none of 4,593 failed. Ordinary runs seldom stage it, and the oracle could take it for the third limit. Now 9 of 300 runs of `cairn-sim restores` fail without the rule, and `seeds.rs` demands one. None of 3,000 runs of `cluster` does.

Attacked again, on real processes with etcd. These held: a node that was paused through it all, a lost folder, three newcomers on the restored registry, `give-up` of the node that knew better, and a member of etcd left over with all three listed.
Two did not: [a paused member of etcd](a-left-over-member-hides-a-restore.md), and [members that had been told of the restore](a-restored-registry-bears-members-out.md).
