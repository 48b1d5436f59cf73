# A deleted value returns with its bucket, though a member has settled its delete

Kind: wrong answer. Status: fixed. Found by: the simulator's random runs.

**How it showed.** `cluster` seed 155753722216858. A key was deleted, its bucket removed, and the floor rose. Two members then went back, one after the other, while the third was behind.
The bucket came back in doubt, as it should, and the value was copied to all three. After `accept-survivors` it could be salvaged as the key's last value.

**Cause.** A member that has gone back drops the values below the floor that a settled member lacks. It passed over those of removed buckets, in case the bucket came back.
If that happened only after its pass, nothing looked at them again.

**Fix.** Below the floor, a removed bucket's value is judged as any other (`HandOver::judge`). It stays if a settled member has it, or if none is left, as after a restore of all three disks.

**Test.** `a_value_that_was_deleted_below_the_floor_does_not_come_back_with_its_bucket`, in `crates/sim/tests/cluster/backups.rs`. It fails on all 24 seeds without the fix.

**Cost.** The member's pass waits for a settled member's answer about those keys too. Under a floor that a rebuilt registry took from an old map, the value is kept as before, since that member may have left.

Attacked by reading only. Nothing was found.
