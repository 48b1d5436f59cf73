# The oracle cannot open a drive that its node can

Found by `cluster` seed 531000086467853 at b9e1fef5. **Fixed, in the oracle.**

**The run.** Rot struck a drive's log under its running store. That drive and one other flushed a delete. Its machine was then restored to before the delete, with no record of that, and the other died and was declared lost.
So the delete was given up, which is the second limit. The oracle said that a new member "has no mark, and lacks" it.

**Cause.** To see a silent loss, the oracle compares the flush count that a drive came up with and the counts on record. It took the first from an autopsy, which has no note and so corrects no flipped bit, and could not open this drive at all. The node could.

**Fix.** If no autopsy opens a drive at a start, the oracle opens it with the notes that the node had then (`found_at`).

**Test.** `so_may_one_that_is_undone_by_backups_that_no_autopsy_opens`.
