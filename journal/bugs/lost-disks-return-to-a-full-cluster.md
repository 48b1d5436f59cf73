# Two lost nodes return to a well-filled cluster, and can be neither used nor replaced

Kind: healing that never ends. Status: open. Found by: a tester of full disks.

**How it showed.** Five nodes were 86% full. Two were declared lost, and the rest filled to 97–99%. Both returned with intact drives, and were not taken back. `replace` was refused for both, as their hand-over needs room on the full members. 29 of 256 partitions stayed at one copy, and all 96 puts got 507, in both of two runs. No data was lost.
It passes at 65%, with six nodes, or with blank drives. Deleting 6% of the objects ends it.

**Cause.** Each survivor is given a second member even where that has no room, by [the low estimate](a-rebuild-underrates-what-is-stored.md). So the lost disk no longer counts as needed, yet it is kept until two members have its keys. No fix was tried.

**Test.** None yet.
