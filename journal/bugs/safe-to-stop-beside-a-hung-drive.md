# `safe-to-stop` approves beside a drive that has just hung

Kind: errors. Status: fixed, for nodes that know feature level 3. Found by: a tester of the operator's tools.

**How it showed.** A drive hung in an idle cluster. For up to 14 s another node was safe to stop, and after that stop 12 of 12 puts got 503.

**Cause.** A node waits half a second for its probes (`upkeep/fitness.rs`), and leaves a drive that has not answered to its watchdog.

**Fix.** [The trial](an-idle-drive-that-fails-only-writes.md) that comes before each approval must end, and is a risk if it has not within 8 s. To count the half second against the drive would have had `/health/whole` fail for any busy hard disk.

**Where else it was sought.** A node that does not answer the call for that trial is a risk too.

**Test.** `an_idle_drive_that_has_just_hung_lets_no_other_node_stop`, in `crates/cairn/tests/operation/true_words.rs`.

**Cost.** Such a refusal takes 8 s.
