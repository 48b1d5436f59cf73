# A disk that was declared lost after a restore returns, and undoes later puts

Kind: lost data. Status: open. Found by: the simulator's random runs.

## How it showed

`cairn-sim restores --seed 44910003950997`, at about f475385. Two machines and the registry went back to epoch 15. The third disk was away, and was declared lost. It had the tombstone of a failed conditional delete, born in epoch 23.
A put-if-absent was acknowledged at the same step, born in epoch 21. The disk returned, the registry was rebuilt, both members copied the tombstone, and the key read as absent.

None of the three limits covers that. The operator gave up the writes on the absent disk, but the put came later, and two healthy disks had it. Nor is it one of the other known issues, in which old values are served.

## Cause

Versions are ordered by epoch. A restored registry [waits for every node](a-restored-registry-is-believed.md), and `declare-lost` ends that wait. The log then goes on from the backup, and uses the lost history's epochs again.
Until it has passed them, its writes sort below that history's. Conditions have nothing to do with it: a plain put is undone in the same way.

## Attempts

- **Tried, and not kept: a node that is written off must still be heard** (one line, in `unheard`). Both scenes then serve nothing until a rebuild, so no put is lost. But `declare-lost` no longer ends the wait after a real power cut,
  and `an_operator_is_told_who_waits_for_whom_and_has_three_ways_to_end_the_wait` fails. The operator would turn to `trust-registry`, which reuses the epochs just the same.
- **Not tried: leap over the lost epochs.** A rebuild does, by 2^24. With `rebuild-registry --without` before `declare-lost`, both scenes pass on 24 seeds of 24. So the likely fix is the same leap whenever a restarted registry is vouched for while a node is unheard
  (`vouch_if_all_agree`, and `trust-registry`). The registry's log counts on consecutive epochs (`registry/api.rs`, `state.rs`, `etcd/log.rs`), so this would be a rebuild that the cluster starts itself, or a new format. A later rebuild must leap beyond it even from a copy that never saw it. And each power cut that a dead node outlasts would take a leap.
- **To keep the disk lost in the rebuilt map is not enough**, by reading. A lost disk hands over whatever sorts above the members' versions, unless theirs is a conditional write with a later `born`.

## Test

In `crates/sim/tests/cluster/registry_runs.rs`. Both go wrong on 24 seeds of 24:
`known_issue_a_disk_that_was_declared_lost_after_a_restore_returns_and_undoes_a_put` and `known_issue_a_disk_that_was_declared_lost_after_a_restore_returns_and_undoes_a_conditional_put`.
The way round it is `a_lost_history_undoes_no_put_if_the_registry_is_rebuilt_before_its_disk_is_declared_lost`.
