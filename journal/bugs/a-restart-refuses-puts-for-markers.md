# Above 88% full, a restart fails puts if any bucket has versioning

Kind: errors. Status: fixed. Found by: a tester of users' requests.

**How it showed.** At 90% full, with one empty versioned bucket, each restart of a node failed puts to another bucket with 507 for a second.

**Cause.** Until it had counted its objects, a disk kept a whole tenth for their markers. The count was then missed for a second, as it was read only if nobody else had the digests.

**Fix.** The count waits its turn. Until it is known, the disk keeps only what markers would need if every entry of its index got one. With tiny objects and no saved digests, that can still be a tenth until the index has been read.

**Test.** `a_restart_at_90_percent_refuses_no_put_for_markers_that_nobody_needs`.

**Cost.** Until then, each write takes the store's lock a few more times. That was not timed.
