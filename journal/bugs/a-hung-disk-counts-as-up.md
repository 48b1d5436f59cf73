# A disk that hangs counts as up for ever, and is never rebuilt

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

On real processes, one disk of four stopped answering, with no error. Its partitions stayed at two copies, and it was given the moves of other rebuilds. With no writes it even showed as `up` in a whole cluster.

## Cause

A disk was reported as serving for as long as it was open, and only silence or an error gave it up.

## Fix

A watchdog (`upkeep/disk/watchdog.rs`) stands between each store and its device. Every 4 s it waits for the requests that were submitted since its last check, and adds a read if there was none. If that takes over 10 s, the disk is
reported as hung until a later check passes. The controller then treats it as unheard, unless most nodes are unwell; peers do not use it as a source; and `status` names it. It times the device and not the store, so a queue of clients
does not look like a hang. Opening and closing a store end with an error if the drive hangs.

It writes nothing. A flush of its own could swallow an error that the store must see. So a drive of which only the writes hang is found at its first write, and with buffered I/O the added read may come from the page cache.

## Test

In `crates/sim/tests/cluster/broken_nodes.rs`: `a_disk_whose_writes_hang_is_rebuilt`, `a_disk_whose_reads_hang_is_rebuilt`, `a_disk_that_hangs_while_nobody_uses_it_is_rebuilt` and `a_node_that_starts_with_a_hung_drive_gets_ready_and_names_it`.
Random runs now hang drives, and `cairn-sim healing` demands healing while they still hang.

## Cost

One allocation and a few atomic operations for each request to a device (not measured). An idle drive is read every 4 s, so it never spins down. A field in the report. A wrong verdict costs a rebuild and erases nothing.

Attacked: real processes on modelled hard disks were overloaded by 1,000 clients for 40 s, once with small objects, and once with 1 to 4 MiB on drives slowed threefold, where gets took up to 27 s. No drive was called hung.
By reading: each new try to open a hung drive left one more read waiting, without bound. Now a drive is asked nothing more while the requests of four tries are unanswered
(`a_hung_drive_is_not_given_more_and_more_reads_and_opens_once_it_answers`). So a drive that has lost all of those for good, and works again, stays closed until its node restarts.
