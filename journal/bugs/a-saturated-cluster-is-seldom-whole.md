# A cluster that its clients saturate is seldom whole

Kind: healing that does not end. Status: open. Found by: [a tester of the promises](../checking-the-promises-of-0-3-0.md), which has the figures.

**How it showed.** Three nodes, 85% full and with their logs on flash, served 600 clients in a closed loop on a machine that was short of processors. After a power cut or a wipe, `/health/whole` did not pass for minutes. Every answer was right.

**Cause.** A put does not wait long for its third disk, and has it marked as behind instead. Such marks came as fast as the disks caught up. Whether idle processors, or no flash, would change that was not tried.

**Fix.** None. The cluster was whole within seconds once the load stopped. To shed clients while disks are behind would be a new rule of admission, and was not built.

**Test.** None yet. It has been seen only on real processes.
