# A restart of another node lifts the stop of a rebuild

Kind: errors. Status: fixed. Found by: a tester of the fixes of full disks.

**How it showed.** A rebuild that could not end had [stopped at 90%](no-room-after-a-node-returns.md). Another node was away for 5 s, the disks went to 92 to 95%, and up to 39 of 131 puts got 507.

**Cause.** Endangered partitions were exempt from the stop, and a partition counts as that as soon as a second member is silent or marked.

**Fix.** A partition is exempt only if a member is lost, or a second one is given up. The others that are endangered still get the room below 90% first.

**Test.** `a_member_that_is_only_silent_does_not_lift_the_stop_of_a_rebuild`, in `crates/map/tests/placement/short_of_room.rs`. In one run of the tester's script, the restart changed no disk's fill, and all 179 puts were taken.

**Cost.** In such a cluster, a partition whose second member is behind gets no third disk. It waits for that member to catch up.
