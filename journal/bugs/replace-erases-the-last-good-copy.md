# `replace` erases the last good copy on a disk that cannot be read just then

Kind: lost data. Status: partly fixed. Found by: a tester who checked the record of clients' requests.

**How it showed.** One disk had the only good copies, and misread its superblocks for a while. `status` said to replace it, and that formatted it with no hand-over. 13 of 20 objects were gone.

**Cause.** [Wrong reads passed for damage](wrong-reads-lose-intact-disks.md). And a disk that cannot go through its keys was erased if the marks allowed, which know nothing of the members' damaged copies.

**Fix.** The first is mended for reads that disagree. For a fault that is steady and passes, `replace` is refused while a member of any of the disk's partitions reports damage.

**Where else it was sought.** A disk that has lost a leaf had the same gap, and has the same guard. One whose index is whole has the members read each object as it hands over.

**Test.** `a_disk_that_does_not_open_is_not_formatted_while_its_members_have_damage`, which failed without the guard.

**Cost.** One read of the registry. Such a drive cannot be used again until those objects are repaired or deleted. A blank one can take its place at once.

## What is left

These were found by reading. Two have a scene: `known_issue_replace_erases_the_last_good_copy_on_a_drive_that_reads_as_zeros`, `known_issue_replace_erases_the_last_good_copy_if_the_others_have_rotted_unnoticed`.

- The guard does not hold where only one member is left, as nothing could then end the wait, nor under `format_unasked`. It cannot know of rot that no member has met.
- A drive that reads as zeros during the command looks like a new one.
