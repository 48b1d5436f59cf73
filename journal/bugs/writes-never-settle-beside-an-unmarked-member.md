# Writes never settle while a member that is not marked as behind is away

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Puts reached all three disks, and one node died within a second. With no further write, a second died ten periods of `seal_every` later. The third served none of 20 keys.

**Cause.** `may_settle` (`map/src/alone.rs`) needs each seat to answer or be excused, and only a request marks a silent disk as behind.

**Fix.** A disk marks an absent member as behind once that has held up its settling for about one `seal_every` (`anti_entropy/absentees.rs`). It does so only from within a quorum that is up and has no mark.
Its node also vows to keep any mark that a pass rests on, as it would for a write.

**Why it is safe.** The rule for settling is unchanged, and a mark only takes trust from a disk. Settling without the mark would be wrong: the put may have failed, and the absent member would later serve the value before it alone.

**Cost.** That member needs a round when it returns. If the other two are destroyed first, the partition is in doubt, as it would be after any write. A partition with nothing unsettled gets no mark. No request's path has changed.

**Test.** `a_put_settles_while_an_unmarked_member_is_away`, `a_member_that_is_away_is_not_marked_if_all_has_settled` and `a_put_that_settled_without_a_member_is_not_undone_when_that_is_left_alone`.
