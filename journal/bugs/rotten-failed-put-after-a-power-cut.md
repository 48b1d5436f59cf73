# A failed put rots, all nodes lose power, and the acknowledged value answers with an error for ever

Kind: lost data. Status: partly fixed. Found by: the review of commit 13e223f.

## How it showed

On real processes, 60 of 60 such keys answered 500, also after a scrub, though two disks had the value intact. Only a "possibly stale" get gave it.

## Cause

After a crash the two healthy members are unsynced, and an unsynced member was [no witness](../a-failed-put-that-rots.md#a-witness-that-had-forgotten) that a put had failed. So the rot passed for the loss of an
acknowledged put, and rounds copied that loss over the good value.

## Fix

Witnesses are now judged as the sources of a round are, by `Map::have_every_write`. Two members that have only crashed have every write between them, since each notes its flushes before it acknowledges.

## Test

`a_failed_put_that_rots_before_a_power_cut_does_not_cost_the_acknowledged_value`, and `a_failed_put_that_rots_while_the_other_members_have_crashed_does_not_cost_the_value_before`, which used to demand the error.

## Cost

None in speed. If two whole machines are restored to a moment after their last reports, and the third copy rots, the value before is now served where there was an error. That is the third limit.
If one member has crashed and the other is behind, the put may have been acknowledged, and the answer is still an error with the value before salvaged.

Attacked: only read. Nothing new was found. With one member crashed and the other behind, the error remains.

## What is left

That last case, and [a later check](../attacking-cold-starts-and-upgrades.md#the-check-of-the-promises) met it on real processes. A member that stalls for a second is behind until its next round.
In a run that looks the same, the put was acknowledged by its holder and by the member that crashed, which then lost it unnoticed. There the value before is a wrong answer, so both runs get the error.

`known_issue_a_failed_put_that_rots_hides_the_value_before_if_one_member_was_behind`

### A later attempt to close it

It stays open. The run that looks the same is now a scene: `an_acknowledged_put_that_rots_gives_an_error_if_one_member_was_behind_and_one_is_restored`. None of these was built.

| Option | Why not |
|---|---|
| Believe the member that has only crashed | In that scene it serves the value before an acknowledged put, against P4. |
| Believe it under `--never-restored` | It does nothing by default. |
| The coordinator notes that its put failed | A get can still spread the put, so each would have to flush a note first. |
| The holder notes that the put was committed | The note must precede the answer: a second flush in every write while a member is behind. |
| Catch up sooner beside a peer whose large packets are lost | A wrong guess. The mark was thought to last as long as that peer's calls hang. |

The episode was played 20 times on real processes, and passed each time. Nine were watched. In four, a second node was paused for 1.2 s: three showed a mark, gone at the next look 3 s later.
In one of the other five, on a loaded machine, a healthy node was marked at the last look before the kill. So the check can still meet this, most likely on a starved machine.

### A third look

The two scenes differ only in whether B flushed the put before it went back, and in what the coordinator answered before it died. Neither leaves a byte on A, B, C or the registry. So no rule of repair can tell them apart.
Only a further durable record before each acknowledgement could, as in the table. That would be a second flush, or a call to the registry, in every write and first read while a member is behind. It was not built.
