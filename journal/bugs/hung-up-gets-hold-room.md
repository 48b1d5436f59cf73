# Gets that have hung up keep old versions, which take room

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Ten seconds after a flood of ranged gets that hung up, disks that held 9% showed 28 to 53%. It takes overwrites or [changes of tags](tags-starve-a-copy.md#what-is-left) meanwhile.

**Cause.** Only the answer to an open names its lease, and each caller had to release that by hand. A body that turned to another member (`try_members`) did not, if it was dropped or timed out first.
A quorum read stopped waiting for late answers after 5 s. By reading, errors after a read had taken its answer leaked too, as did a dropped background copy.

**Fix.** The lease releases itself when it is dropped (`message/lease.rs`), and `Node::ask` waits for the answer to any open that is dropped (`node/opening.rs`). The releases by hand are gone.
A lease still lasts its term if its answer is lost, or its coordinator dies.

**Test.** The two first causes each have one in `cluster/src/tests/leases.rs`. On real nodes, ten seconds after such a flood, leases had still held 114 and 248 MB of memory in two runs, and now hold none. In those runs the disks showed no growth even before the fix.

**Cost.** One more allocation for each open, and one for each lease. An abandoned open keeps a task for up to a minute. It was not timed.
