# With no `s3.domain`, a request that names its bucket in the host acts on another

Kind: lost data. Status: fixed. Found by: a tester of clients.

**How it showed.** Ruby's SDK, with its default addressing, put `photos/a.jpg` into `docs`. That overwrote `a.jpg` in `photos`. An empty put made a bucket, and `docs` was listed as empty.

**Cause.** Any host outside the domain left the bucket to the path.

**Fix.** [Only hosts that the cluster knows are served](../known-hosts.md). `only_hosts_that_the_cluster_knows_are_served` covers every case below. The rest of this entry is about the guess that this replaced.

**The earlier fix.** A signed request got 400 if its host begins with the name of a bucket that its access key uses, whatever its path (`s3/src/guard/host.rs`).
So does any write by a key that may write to the host's bucket by a right on all buckets.
Nor can a bucket be created through a host that begins with its name. [The options](../what-no-node-can-see.md).

**Elsewhere.** The same holds for a host outside a domain that is set. Forms and Version 2 links sign their bucket, so they already failed.

**Test.** `with_no_domain_a_host_that_may_name_a_bucket_leads_to_no_other`, and `with_no_domain_a_key_that_begins_with_its_buckets_name_is_taken_for_no_other`.

**A wrong guess.** The first fix let a request pass if its path began with the host's bucket. But `docs.example.com/docs/a` may mean the key `a` or `docs/a`.

**Cost.** One look in the node's own map for each dot in a host's name; not timed. A cluster at `files.example.com` that has or wants a bucket `files` must set `s3.domain`, even if that is its only bucket. Until then the bucket's keys get 400 at that host, with the setting to make. `backup.example.com` with a bucket `backup` is a likely case. Addresses, and names with no dot, are not affected.
A key that may create buckets can now stop the writes of keys for all buckets at the cluster's host, by naming a bucket after it, until `s3.domain` is set. That takes malice and gives an error, while the overwrite took neither.

## What is left

Nothing from feature level 4 on. Under the earlier fix, the path still decided in these cases, as each may be a right request by path:

- The host's bucket does not exist, or the node has yet to hear of it.
- Another key owns the host's bucket, and the sender only reads, or has no right to write there.
- The request is not signed, and so can only read what is public.

**Why they stay.** In one run a cluster is called `docs.example.com`, has no bucket `docs`, and a client puts `a` into `photos` by path. In the other it is called `example.com`, and a client puts `photos/a` into the missing `docs`.
The request, the map and the settings are the same bytes. So the second can be refused only with the first. Both may get an error, so this does not show that the overwrite is unavoidable. It shows that no rule ends it and keeps 0.2.0's clusters working:
0.2.0 serves the first run with no setting, and its manual asks for none. `test_a_cluster_may_be_reached_by_any_name_that_is_no_buckets` sends the very request of the expected failure, and demands a success.

| Rule | Why it was not taken |
|---|---|
| Refuse writes through every dotted host that is not declared | A cluster at `storage.example.com` would refuse every write from its upgrade on. That would spare a client only if it is set to a style that the cluster does not offer, its bucket is missing, and its key begins with the name of another bucket that it may write. |
| The same, once `s3.domain` is set | The client in question uses the domain, and is already safe. Those that come by another name, such as a node's or an inner balancer's, would be stopped. |
| Refuse only overwrites and deletes | The same clusters stop, but later and less plainly. |
| Refuse if the host less its first label is also used to reach the cluster | `node1.cairn.example.com` beside `cairn.example.com` is just that. |
| Ask DNS whether the name is a wildcard's | A node need not see its clients' DNS, and strangers would choose what it looks up. |

These were judged by reasoning, and not built. To refuse the other two cases would let any key that may create buckets shut out every other key and all public readers, by naming a bucket after the cluster's host.
