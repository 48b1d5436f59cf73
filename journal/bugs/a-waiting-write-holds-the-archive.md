# A write that waits for its bucket to reopen stops its node from saving the map, for ever

Kind: hang or crash. Status: fixed. Found by: the simulator's random runs.

**How it showed.** `cluster` seed 209012842564455. A delete never ended, and its node's disk settled no seal again.

**Cause.** A call to the node's own disk runs in the task of its request. This one was saving the map, under a lock, when another member said that the epoch had ended. The request kept the call but no longer polled it.
Its bucket had been closed for a removal that failed, so it reopened the bucket. That needs a saved map, and so waited for its own lock. A streamed put whose client paused could hold the lock in the same way.

**Fix.** The map is saved in a task of its own (`archive_through`). And an attempt that has failed drops its calls before it waits for anything.

**Test.** `a_call_that_is_not_polled_does_not_keep_the_map_from_being_saved`, in `crates/cluster/src/tests/buckets.rs`. `a_delete_that_waits_for_a_closed_bucket_holds_no_lock_of_its_own_disk`, beside it, fails unless a commit drops its calls.

**Cost.** One task for each request that has to wait for a save.

**Attacked.** No other lock was found held, but [a place in the disk's queue was](paused-puts-stall-a-disk.md).
