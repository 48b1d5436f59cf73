# An idle drive that fails only writes passes for a copy

Kind: errors. Status: open. Found by: a tester of exports and health.

**How it showed.** 35 s after the fault the cluster was whole, and another node safe to stop. With that one stopped, 20 of 20 puts failed. A drive that reads as zeros passed too.

**Cause.** [The probe of an idle drive](an-idle-dead-drive-passes-for-a-copy.md) (`upkeep/disk/watchdog.rs`) only reads, and does not look at the bytes.

**Fix.** None was tried. The probe would have to verify the superblock, and have the store write and flush.

**Test.** `known_issue_an_idle_drive_that_fails_only_writes_counts_as_a_copy`. Zeros have none.
