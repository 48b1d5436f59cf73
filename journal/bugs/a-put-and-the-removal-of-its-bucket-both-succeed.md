# A put and the removal of its bucket both succeed

Kind: lost data. Status: fixed. Found by: a tester of the core.

**How it showed.** With no fault, in about one race of 2,700: DeleteBucket got 204, the put got 200, and a get said `NoSuchBucket`. The object was only in `NAME-recovered-ID`.

**Cause.** The put's first attempt [brought the bucket back](a-failed-put-brings-a-removed-bucket-back.md). A bucket returns under a new name but its old id, and a request knows it only by id.
So the next attempt found it open, and was acknowledged. Any other revival would do the same to a slow put, or to one through a node with an old map.

**Fix.** That revival no longer happens. And a put, part, copy or completion remembers how it found its bucket (`coordinator/address.rs`). If the bucket has come back since, the write gives up where
it would for a client that has hung up, and is never acknowledged. It gets 503, as the name may be a new bucket's by then.

**Where else.** A change of tags or locks needs an object, which a bucket that has come back shows to no plain read. A late delete still goes there, and so does a late start of an upload.
Their answers are right for the old name, where the key is absent and the upload went with the bucket.

**Tests.** In `crates/sim/tests/cluster/buckets/removal_races.rs`: `a_put_that_is_sent_again_does_not_succeed_along_with_the_removal_of_its_bucket`, and
`a_put_from_before_a_removal_writes_nothing_into_the_bucket_that_has_come_back`. Both failed without the fix. Only the plain put has a scene.

**Cost.** Two small allocations and a few looks at the node's map for each write. No call, format or message is added.

**Two scenes relied on the bug.** `a_bucket_that_has_come_back_in_doubt_keeps_what_is_put_into_it` and `a_removed_bucket_that_has_come_back_in_doubt_can_be_emptied_of_versions_and_removed`
put into the bucket as they had found it before its removal. They now look it up again, as a request to its new name does. Their assertions are the same.
