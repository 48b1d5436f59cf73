# The only node left serves nothing if no client has used it, or after a clean restart

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Two of three nodes died. The third had every write, and gave 503 for 20 of 20 keys while it said that it was ready. After one earlier get through it, it served all.

**Cause.** `Coordinator::look_up` needs most nodes to confirm the catalog once in each process, and only a client's request starts that. Probes of readiness skip it.

**Fix.** If most nodes do not answer, a registry that is vouched for stands in for them (`come_to_trust_catalog`). The check of readiness makes the same call, so a node is not ready before it can use its buckets and keys,
and no client need come first. "No such bucket", the list of buckets, expiry and the sweep still need most nodes.

**Why it is safe.** The check guards against a map that has a revoked key or a removed bucket back, which takes a restored or rebuilt registry. Both take every disk's votes, and a disk gives the map its catalog before it votes again.
So the map must show a voting disk on most nodes, or on all that have a disk left (`Map::has_heard_the_catalogs`). Each acknowledged change is on most nodes' disks, so one of those has it unless every copy is gone.

**A wrong guess.** The review proposed that the vouching alone should do. But the registry is vouched for before the disks open, and so before they give their catalogs.

**Cost.** A node that starts without most nodes waits up to one `quorum_timeout` before it turns to the registry. Each node now asks the others once as it starts, even with no client. A request reads one more flag at most, which was not timed.
After a false `trust-registry` or `--never-restored`, a node that reaches no majority may accept a revoked key until a disk that knows of it opens. It used to refuse all requests.

**Test.** `the_only_node_left_serves_though_no_client_has_used_it`, `the_only_node_left_serves_after_a_clean_restart`, `a_node_is_not_ready_until_it_may_use_its_buckets_and_keys`
and `a_vouched_registry_does_not_stand_in_for_disks_that_have_yet_to_give_their_catalogs`.
