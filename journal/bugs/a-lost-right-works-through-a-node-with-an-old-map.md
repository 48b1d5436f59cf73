# A revoked key works through a node with an old map

Kind: security. Status: fixed, from feature level 3 on. Found by: the review of commit fa590a3d.

**How it showed.** Requests that waited in a cut-off or paused node as it returned read, overwrote and destroyed versions, 30 s after their key was revoked. A node that had lost the registry and missed over 256 changes served the key without end.
Narrowed rights, temporary credentials and buckets made private fared the same. The fix's developer found a third way: a revocation was acknowledged while all members of a partition were cut off together.

**Cause.** A request was judged by its node's map before it waited for a quorum, and not again. Taking a right away fenced nothing, so replicas served a node that had not heard of it. Peers keep 256 deltas, and had nothing else to give.

**Fix.** Taking a right away fences every partition, and is acknowledged only after a barrier. So a node that a quorum has answered knows of it. The frontend runs every operation under its permit (`s3/src/guard/permit/lapse.rs`), which is looked at again
before each commit and before the answer, for a copy's source too. A node that is too far back for deltas fetches the whole map from a peer, in pieces. One whose history the peer cannot check stays fenced, so its probes fail and it is not ready.
[Why so](../what-can-be-read-is-in-force.md).

**Where else it was sought.** Changes of buckets are now judged by the very map that they swap. AssumeRole asks no replica, so a cut-off node still gives out credentials, which work nowhere. A quota is no right, and is still judged only at admission.

**Test.** `a_lost_right_is_of_no_use_to_requests_that_wait_in_a_node_as_it_returns`, in `crates/cairn/tests/faults/revocation.rs`: on fa590a3d most of its 15 requests succeed. In `crates/sim/tests/cluster/versions/in_force.rs`,
`a_revocation_is_not_acknowledged_while_a_partition_could_still_serve_the_key` and `one_that_has_missed_more_deltas_than_its_peers_keep_takes_a_whole_map_of_several_pieces` fail without the barrier and the fetch.

**Cost.** Each request makes two more allocations and compares an epoch, with no further call. Taking a right away calls every disk, gets an error while a partition has no quorum (it is made all the same), and like any fence may fail conditional writes and completions that meet it.
A write gets 503 if its key loses any right on its bucket meanwhile, even one that it did not need. A node that has given out its map keeps one encoded copy.

## A second look

A tester of this fix cut three of five nodes off. `revoke-key` failed, but its error said "the change is in force" while those nodes still honoured the key. It now says that they may.
`cairn admin keys` [left out such a key](admin-keys-shows-an-old-map.md), which has been fixed since.
