# The oracle wants a record flushed where there is no disk

Found by `upgrades` seed 326805321509659 at a9ee660b, in a run of CI. **Fixed, in the oracle.**

**The run.** A new cluster's nodes were restarted before they had formatted their drives, which then stayed blank. The level was raised. The registry was lost, and every machine restored to before the raise.
"The cluster went back from feature level 4 to feature level 1."

**Cause.** The check lets a level go if faults took every record, but only if a drive had flushed one, so that it also notices a raise that reaches no disk. Here there was no disk.
Cairn is right to raise the level then: no disk holds anything that needs it, and each takes the whole catalog before it serves.
The check of a lost mode of versioning had the same fault, with two drives for one. No seed had met that.

**Fix.** Both now ask `was_duly_flushed`: two drives had the record when the change was acknowledged, or most nodes each had it on a drive or had never opened a disk.
For the level that is also stricter, since one flush at any later time used to do.

**Tests.** `a_level_that_was_raised_before_there_were_drives_may_be_forgotten`, `so_may_a_mode_of_versioning`.
