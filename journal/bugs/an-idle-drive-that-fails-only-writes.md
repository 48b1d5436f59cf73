# An idle drive that fails only writes passes for a copy

Kind: errors. Status: fixed. Found by: a tester of exports and health.

**How it showed.** 35 s after the fault the cluster was whole, and another node safe to stop. With that one stopped, 20 of 20 puts failed. A drive that reads as zeros passed too.

**Cause.** [The probe of an idle drive](an-idle-dead-drive-passes-for-a-copy.md) (`upkeep/disk/watchdog.rs`) only reads, and does not look at the bytes.

**Fix.** Before `safe-to-stop` approves, each node that shares a partition with the stopping ones tries its disks: a superblock must read as more than zeros, and the disk raises its stamp, which writes and flushes. A failed write fails the disk as any other does.
That node must know feature level 3. `/health/whole` still only reads, so it learns of such a drive at its next use or trial. [Why so](../what-the-operator-is-told.md).

**Where else it was sought.** [A drive that has just hung](safe-to-stop-beside-a-hung-drive.md) passed too. `drain` copies before it lets go, and so finds the fault by itself.

**Test.** `an_idle_drive_that_fails_only_writes_lets_no_other_node_stop` and `an_idle_drive_that_reads_as_zeros_lets_no_other_node_stop`, in `crates/cairn/tests/operation/true_words.rs`.

**Cost.** Four small reads and one raise of the stamp on each of those disks, for each approval.
