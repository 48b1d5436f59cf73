# The store's oracle hears only the last opening

Found by `store` seed 297769743467204 at bd64575e. **Fixed, in the oracle.**

**The run.** The last batch, 49, rotted while the disk was leaving its flash. The next opening rightly reported 48, skipped its log back to flash, which is a batch, and crashed. The opening after that reported 49 again, and the oracle wanted the lost write.

**Fix.** The oracle goes by the lowest count that any opening has reported.

**What it shows.** With flash, an open store can add a batch at once, with no request and no read. Its node must not forget the first count that it saw. No scene yet crashes a node just there.

**Test.** `a_lost_tail_counts_if_any_opening_has_reported_it`.
