# A restored failed put that cannot be read for a while undoes a conditional write

Kind: lost data. Status: fixed. Found by: whoever attacked the fix for failed puts that a second restore brings back.

**How it showed.** In a staged attack on [an unreleased fix](a-second-restore-brings-a-failed-put-back.md), on all 24 seeds. A restored disk could not read a failed put, and later could. That replaced a conditional write which had been acknowledged in between.

**Cause.** A write that could not be offered as a claim stayed on the disk, as if damage were for good. The two voters knew nothing of it, and so did not look for it.

**Fix.** It is tried twice and then dropped, as on a former member (`HandOver::offer`). Both voters lack it, so the repair would have made it void anyway. While a voter is away the disk waits, as it does with an intact write.

**Test.** `a_restored_failed_put_that_cannot_be_read_for_a_while_does_not_undo_a_conditional_write`, in `crates/sim/tests/cluster/returning_disks.rs`. The model has no damage.

**Cost.** That wait. And a write that every disk had lost with no record is not saved by a backup that fails to read it twice.
One that an operator may have given up [is kept](../attacking-kept-copies.md).

Attacked: the disk also dropped the write when a voter that the map showed as up had not answered. That voter had the only other copy of an acknowledged put, which was gone once that disk was wiped, on all 24 seeds.
Now every voter must first say that it lacks the write. `a_restored_disk_keeps_an_acknowledged_put_that_it_cannot_read_while_a_voter_is_silent`.

Attacked again, for a wait without end: with a dead voter the disk waits as it does with an intact write. To give that voter up does not end the wait, but to declare it lost does.
`a_restored_disk_with_an_unreadable_put_goes_on_once_a_dead_voter_is_declared_lost`.
