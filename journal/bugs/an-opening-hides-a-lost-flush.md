# A disk hides a lost flush if its node crashes just after it opens

Kind: lost data. Status: fixed. Found by: a reader of the log on flash, as a suspicion, and then staged in one store.

**How it showed.** A disk opens with one flush fewer than was noted. Its flash is full, so it at once empties that and takes the log back there, which took three batches. If the node crashes before it has saved that the disk is old, the next opening has the noted count.
The disk then votes without a write that it had acknowledged. By reading, garbage collection on a full disk could do the same without flash.

| Option | Outcome |
|---|---|
| Say so in the superblock, as for lost flash | Not built. Only disks that have had flash have that field. |
| **Move nothing until the node has judged the disk** | Chosen. |

**Fix.** A store that opens below its note collects no garbage and leaves its log where it is, until its first write or tick. Its node asks for neither before it has remembered the disk as old.

**Test.** `a_disk_that_lacks_a_noted_flush_does_not_make_up_for_it_by_itself`

Its first form passed without the fix too. With flash that is up to three quarters full, the records of the moves wait for a tick, and the count stays as it is.
