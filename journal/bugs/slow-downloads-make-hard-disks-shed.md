# Slow downloads make idle hard disks shed other large gets

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** Thirty clients of each of three nodes downloaded at 256 KB/s. Another client's gets of 3 MB got `SlowDown` 53 to 96% of the time.

**Cause.** A body's read-ahead from its own node's disk runs in the request's task, which is not polled while the client's socket is full. The read keeps its place in the disk's queue, and `Queued::finish` takes the client's pause for the disk's wait.

**Fix.** None was tried. Such reads should have a task of their own, as `ask_ahead` gives the calls of puts.

**Test.** `known_issue_slow_downloads_make_idle_hard_disks_shed_other_gets`.
