# A failed put that a member cannot read for a while undoes a conditional write

Kind: lost data. Status: fixed. Found by: a tester of the core, on real processes.

**How it showed.** Puts failed and lay on one member alone. All nodes restarted, and for three seconds that member read those puts as corrupt. While it was down, `If-Match` puts were acknowledged.
It returned, could read the failed puts again, and spread them over 72 of 150 keys. Nothing had been restored.

**Cause.** A round passes over a damaged write that only one member has, since that member will make it void. A comparison with the peers used the same code, and was then taken to have copied everything.
So two voters told a conditional write that there was no failed put elsewhere. The same round could settle a seal, and put the write below the floor, where a get does not wait for the third member.

**Fix.** A write that is passed over goes into the table of unfinished writes (`copy_loss`), and that round settles no seal in its partition.

**Test.** In `crates/sim/tests/cluster/returning_disks.rs`: `a_failed_put_that_could_not_be_copied_does_not_undo_a_conditional_write` and `the_floor_waits_until_a_failed_put_that_could_not_be_copied_is_void`.
Each fails on all 24 seeds without the fix. The model has no damage.

**Cost.** Conditional writes of that key need all three members, as after any failed put. The partition drops no tombstones until the put is void.

Attacked on real processes, with 400 keys, with the fault present as the disk opens, and with it in front of the body. Nothing was undone.
