# `replace` erases the last good copy on a disk that cannot be read just then

Kind: lost data. Status: fixed. Found by: a tester who checked the record of clients' requests.

**How it showed.** One disk had the only good copies, and misread its superblocks for a while. `status` said to replace it, and that formatted it with no hand-over. 13 of 20 objects were gone.

**Cause.** [Wrong reads passed for damage](wrong-reads-lose-intact-disks.md). And a disk that cannot go through its keys was erased if the marks allowed, which know nothing of the members' damaged copies.

**Fix.** The first is mended for reads that disagree. For a fault that is steady and passes there are three guards, of which the last two came later.

- `replace` is refused while any member reports damage, even the only one that its partition has left. A blank drive ends that wait too.
- A report knows nothing of rot that nobody has met. So the members first read every object of the partitions in which the lost disk still has a seat (`upkeep/disk/open/last_copies.rs`). Where another disk has taken the seat, its rebuild has read them.
- No read tells a blank drive from one that reads as zeros, but a write does. Before a drive that seems blank is formatted, a trial is written to a block that no disk uses. One read must then show the trial and no superblock (`store/src/recovery/blank.rs`).
  A drive that fails this is tried again, as one that has turned to zeros in use.

**Where else it was sought.** A disk that has lost a leaf had the same gap, and has the same guards. One whose index is whole has the members read each object as it hands over. `add`, `--format` and `format_unasked` all make the trial.

**Test.** `a_disk_that_does_not_open_is_not_formatted_while_its_members_have_damage`, `replace_spares_the_last_good_copy_on_a_drive_that_reads_as_zeros` and `replace_spares_the_last_good_copy_if_the_others_have_rotted_unnoticed` each failed without its guard.
`replace_spares_the_last_good_copy_if_the_only_member_left_has_rotted` came with the fix.

**Cost.** A drive that cannot be read is not used again while any object is damaged. If it still has its seats, `replace` takes as long as the others need to read their copies, which is hours on a large disk, and was not timed. A blank drive can take its place at once, for one more write and flush. No request's path is changed.

**A wrong guess.** That a drive of zeros cannot be told from a new one.

**Limits.** The guards went by the drive's path, [until they became one rule](../formatting-a-drive.md). A drive that reads the trial back rightly, and in the same read gives zeros for the superblocks beside it, passes for blank.
