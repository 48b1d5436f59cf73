# Writes never settle on a member that cannot reach one of its peers

Kind: errors. Status: open. Found by: a tester of the core.

**How it showed.** The link between two nodes was cut, and the third coordinated puts that reached all three disks. Over two periods of `seal_every` later, all but one end of that link died. It served none of 54 keys.

**Cause.** A disk settles an entry once each seat has it or is marked as behind. It [marks a peer](writes-never-settle-beside-an-unmarked-member.md) only if the map says that this is away, and a node that reaches most others is not.

**Fixes that were weighed, and not built.** To mark any peer that does not answer would have both ends mark each other, and leave one unmarked member where there were three.
The disk could take the word of the peer that it does reach, which has settled those entries. That is a new question of the protocol.

**Test.** `known_issue_a_put_never_settles_on_a_member_that_cannot_reach_one_peer`.
