# After drives are renumbered, `declare-lost` by path loses the healthy disk too

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

A node's first drive died, and after a reboot the second had its path. `declare-lost NODE PATH` lost both. Apart from that, a `replace` that had been refused formatted the disk later, unasked.

## Cause

A command took every disk that was last seen at the path. An operator's leave to format lasted until the disk opened.

## Fix

Commands take a disk's number, and refuse a path that names several. `declare-lost` also refuses the path of a disk that is up, so giving it twice loses nothing more. Leave to format lasts for one attempt, whose outcome is the command's answer. If that attempt takes over 30 s, the answer says that it still stands.

## Test

`a_path_that_two_disks_have_had_loses_neither_and_a_number_loses_one` on real processes, and `leave_to_format_ends_with_the_attempt_that_is_refused`. Both failed before.

## Cost

An operator must look up a number in those cases, and repeat a `replace` that was refused.
