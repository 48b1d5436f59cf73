# A spell of wrong reads has intact disks recorded as lost

Kind: lost data. Status: fixed. Found by: a tester who checked the record of clients' requests.

**How it showed.** For some seconds each read flipped a bit. Disks whose index was not cached, or that opened just then, were recorded as lost for good. If that was all three, every get failed.
With one member behind and another dead, `accept-survivors` passed over such a disk, and 200 of 200 gets gave old or deleted values. `replace` erased one with no hand-over.

**Cause.** Eight wrong reads made a leaf lost, and three made a superblock damaged, though no two of them agreed.

**Fix.** Rot gives the same bytes each time. A leaf is lost once both copies have each given one wrong answer four times in a row. After 250 that disagree, it is lost only if most control reads between them verified; otherwise the store stops.
An opening that fails after any two of its reads have disagreed counts as a failure of the drive. Either way the disk is given up and tried again, and is not lost.

**Where else it was sought.** Garbage collection and the replay of the log already wait for reads that agree. A get or a scrub still marks an object after four wrong reads, which erases nothing and has it repaired.
[A drive that reads as zeros](a-drive-that-reads-as-zeros-is-believed.md) agrees with itself, and is caught by the control reads.

**Test.** `no_leaf_is_taken_for_lost_while_its_reads_disagree` and `a_disk_is_not_called_damaged_for_wrong_reads_as_it_opens`.

**Cost.** Nothing on a healthy request. Recovery hashes what it reads once more; that was not timed.
