# The simulator fails a run in which tags were replaced before they were stored, and then lost within a limit

Kind: checks. Status: fixed. Found by: the simulator's random runs.

**How it showed.** Seeds 269911987232822 and 9719000033. In the first, all three disks went back and an operator accepted that.

**Cause.** The oracle searched the drives for the version of the tags, found none, and so could apply no limit.

**Fix.** The answer to a change of tags now names its version, and the limits are applied to that as to a put's. The oracle has lost two excuses, and also demands that tags which failed undo no later ones.

**Test.** `so_are_tags_that_were_replaced_before_they_were_stored`, in `crates/sim/tests/cluster/excuses.rs`. The seeds themselves now have other runs.

**Cost.** Tags that are acknowledged with no write, because a put replaced their object at once, are not checked.
