# Writes never settle while a member that is not marked as behind is away

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** Puts reached all three disks, and one node died within a second. With no further write, a second died ten periods of `seal_every` later. The third served none of 20 keys.

**Cause.** `may_settle` (`map/src/alone.rs`) needs each seat to answer or be excused, and only a request marks a silent disk as behind.

**Fix.** None was tried. Settling, or giving up, should mark the absent member.

**Test.** `known_issue_a_put_never_settles_while_an_unmarked_member_is_away`.
