# `add` formats a drive that has only begun to read as zeros

Kind: lost data. Status: fixed. Found by: a tester of drives' faults.

**How it showed.** A drive with the last copies read as zeros, and its node said so. `add NODE`, for a further drive, formatted both. 20 of 20 acknowledged puts were gone.

**Cause.** `add` starts a new task for each path that does not serve, and only the old task knew that the drive had had a disk.

**Fix.** The time at which the zeros began is kept with the path, and outlasts tasks. Only `replace` of that path, or a label that is read, clears it.

**Where else it was sought.** Every new task comes through `occupy`, where the fix is. A node that restarts in the spell, or has yet to find the drive blank, finds it out by [a trial write](replace-erases-the-last-good-copy.md).

**Test.** `leave_to_format_blank_drives_does_not_erase_one_in_a_spell_of_zeros`, which failed before the fix, and `add_spares_a_drive_that_has_read_as_zeros_since_before_its_node_started`.

**Cost.** A new drive in the place of one that turned to zeros needs `replace`, and not `add`, for ten minutes, and after that while a partition may need the old one.
