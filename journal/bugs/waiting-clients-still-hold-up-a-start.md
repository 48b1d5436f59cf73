# Waiting clients still hold up a start after a power cut

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** With 1,000 gets a second on four cores, real nodes were held up by 6 and 10 s, where 5 are allowed.

It showed again with 24 nodes of 12 disks on four cores that other work shared. When etcd started late, clients cost 0.5 to 7.6 s in eight starts, and over 5 s in three. When two racks started late, they cost 0 and 1.8 s.

**Cause.** As far as was found, the start is bound by processors, and clients take a share. Without clients the nodes used 25 and 31 core-seconds until they served. With them they used 36 and 37, while they answered 11,000 to 15,000 gets.
For most of that time, most disks wait to record their rounds, and the map takes only about ten deltas a second.

**Tried.** A node waits only 50 ms for the controller to relay its changes, and then races it. We let changes that no client needs wait for 2 s. Races were lost about as often, and starts with clients took 15.1 and 12.5 s, against 13.2 and 11.7 s. It was taken out again.

We also suspected the throttle that pauses rounds for clients. In samples of `jobs`, it held an eighth of them at most, and as many without clients.

**Left to try.** Refuse a get at once if the map shows that its partition has no quorum. That would fail requests that now outlast a short restart. Or make a delta cheaper to follow.

**Test.** `known_issue_a_get_calls_the_members_though_the_map_shows_that_they_have_no_quorum` counts the calls that such a get costs the starting nodes. It does not show the delay itself. The simulator charges nothing for processors, and on real processes the times vary by as much as the delay.
