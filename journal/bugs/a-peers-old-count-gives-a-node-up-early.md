# A peer's old count has a node given up early

Found by a tester of [the fix for restarting controllers](a-restarting-controller-puts-off-a-rebuild.md), which caused it. **Fixed.**

**How it showed.** With `rebuild_after` at 60 s, a node was given up after 17 s of silence.

**Cause.** A paused peer missed the time between two silences, and added them up. A new controller takes the longest count of any peer.

**Fix.** The counts are now kept by the follower of the map, which sees every change. It ends a count at the first map in which the disk is not silent, and all counts if it skips to a snapshot.
A peer reads the registry before it gives its counts, and a controller drops one of its own that begins anew.
At first the controller read the registry too. Short outages then cost it its counts, and `outages_that_come_more_often_than_a_disk_falls_silent_do_not_put_it_off_either` failed. To take the second longest count was not chosen, as two peers can be paused together.

**Test.** `a_peer_that_missed_the_return_of_a_node_does_not_have_it_given_up_early`.

**Cost.** One look-up for each silent disk at each change of the map, and up to seven reads of the registry for an election while a disk is silent.
