# Slow downloads make idle hard disks shed other large gets

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Thirty clients of each of three nodes downloaded at 256 KB/s. Another client's gets of 3 MB got `SlowDown` 53 to 96% of the time.

**Cause.** A body's read-ahead from its own node's disk runs in the request's task, which is not polled while the client's socket is full. The read keeps its place in the disk's queue, and `Queued::finish` takes the client's pause for the disk's wait.

**Fix.** Such reads have a task of their own, from `ask_ahead`, as the calls of puts do. A body's other calls are awaited before it returns, or had a task already.

**Test.** `slow_downloads_from_a_nodes_own_hard_disk_have_no_get_shed`.

**Cost.** One task for each later window that is read from the node's own disk, and no more calls or disk accesses. It was not timed.
