# A put that races the removal of its bucket brings the bucket back

Kind: wrong answer. Status: fixed. Found by: a tester of the core; before that, [a seed](../what-the-fixes-of-restores-left.md#a-bucket-came-back-during-the-finale) whose failure was put down to the check.

**How it showed.** With no fault, in 9 of 6,012 races: the put got 503, DeleteBucket got 204, and a second later `NAME-recovered-ID` was listed.

**Cause.** A sweep revives a removed bucket if two members have a value of one key, as that may be an acknowledged put. The removal did not rule that out.

1. The put reached A. The remover heard from A and B, and asked for a read repair. C's late vote then made the key absent, and the repair landed after the bucket was found empty.
   A round or another client's read could make that copy too.
2. Found by reading, then staged: C had missed a delete, and A had a later put that failed. With B's tombstone the key read as deleted, and both values stayed.

**Fix.**

1. A disk reopens a closed bucket before it takes a value of it from a peer (`Handler::admit_copy`), which calls the removal off. Read repairs, rounds, hand-overs and records of a loss all pass there.
2. In a closed bucket, a read that sees values on two members takes the newest entry of the three (`QuorumRead::would_undo_removal`).

The sweep is unchanged, so nothing is erased that was kept before. [The other options](../removing-a-bucket.md#a-failed-put-on-two-members).

**Where else.** A move that ends during the removal was staged, with the failed put on a member and the joiner. The removal did not go on without hearing one of them.
`Replica::copy_unfenced` has no guard; only a disk that was restored uses it. A node of 0.2.0 copies as it did until it is upgraded.

**Tests.** In `crates/sim/tests/cluster/buckets/removal_races.rs`: `a_removals_own_read_repair_of_a_failed_put_does_not_bring_the_bucket_back`, and
`a_missed_delete_and_a_failed_put_of_one_key_do_not_bring_a_removed_bucket_back`. Each failed without its fix.

**Cost.** Such a removal gets 503 or `BucketNotEmpty`, and the put's object shows. Each copy looks at the node's map twice more. If a remover has died, copies into its bucket wait for the registry, as puts do.
