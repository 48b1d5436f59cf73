# A node that is cut off says that a removed bucket exists, and that a public one is private

Kind: wrong answer. Status: fixed. Found by: a tester.

**How it showed.** One node was cut off from the registry and its peers, but not from its clients. A bucket was removed through another node, and a second was made public. Ten seconds later the first node still answered HeadBucket and GetBucketLocation with 200, and GetBucketAcl with "private". GetBucketVersioning, GetBucketCors and a listing that starts after every key with its prefix had the same fault.

**Cause.** These requests ask no replica, so nothing finds the node's map out of date. They asked the registry, but went on if that failed, since nothing changes while the registry is down. It may be down for one node alone. The listing did not ask at all.

**Fix.** All of them take `Coordinator::current_map`. If the registry does not answer, that takes the recent changes from most nodes and confirms the catalog with them, or fails. A change to a bucket is acknowledged only when most nodes have it.

**Tests.** `a_node_that_is_cut_off_does_not_speak_for_a_bucket_that_was_removed` and `questions_about_a_bucket_are_answered_while_the_registry_and_a_node_are_away`, in `crates/cairn/tests/faults/buckets.rs`. `without_the_registry_a_current_map_takes_most_nodes_and_has_a_buckets_first_cors_rules`, in `crates/cluster/src/tests/buckets.rs`.

**Cost.** While the registry is up, one read of it for such a listing. While it is down, each of these requests costs two rounds of calls to all nodes, of which concurrent requests share the second. They get 503 if half of the nodes are away as well.
While it hangs, such a listing takes 3 to 6 s, and a tester's 200 clients that sent nothing else made other listings take 2 s.

**Not covered.** Rights and browsers' preflights still go by the node's own map, as [access.md](../../docs/access.md#when-a-change-takes-effect) says.

## Peers that no longer have the changes

**How it showed.** A node without the registry answered `NoSuchCORSConfiguration` of a bucket's first rules, which had been acknowledged. It lagged by over 256 changes, with none of shape among them. A tester saw the same on real processes after its peers had restarted.

**Cause.** A node keeps the last 256 changes since it started. It gave an empty list both to a peer that lacked nothing and to one that lacked more than that.

**Fix.** It refuses the second (`Follower::deltas_after`), and so does not count among the most nodes. A node of an earlier release still gives the empty list.

**Test.** `without_the_registry_a_node_that_lags_by_more_than_its_peers_keep_has_no_current_map`, in `crates/cluster/src/tests/buckets.rs`.

**Cost.** Such a node answers these requests with 503 until it reaches the registry, even if none of the changes concerned a bucket.
