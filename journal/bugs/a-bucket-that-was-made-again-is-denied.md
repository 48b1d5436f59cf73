# A bucket that was made again gets 404 from a node that was paused

Kind: wrong answer. Status: fixed. Found by: a tester of the core.

**How it showed.** A bucket was removed and made again while a node was paused. As that woke, it answered `NoSuchBucket` to reads of the bucket's versioning and lock, to requests on legal holds, and to puts with lock headers.

**Cause.** The old map turned the name into the old bucket's id, which was then looked up in a new map.

**Fix.** Gets and puts already had the right rule: 503 if a newer bucket may have the name. It is now `Coordinator::bucket_in`, which reads of settings, the check for a lock and the check for a further right use too.

**Where else it was sought.** DeleteBucket and changes of settings look the id up in the same way. But they resolve the name in a current map, so the removal overlaps them, and 404 is right.

**Test.** `a_node_that_has_missed_that_a_bucket_was_made_again_does_not_deny_it`, in `crates/sim/tests/cluster/versions/in_force.rs`.

**Cost.** None.
