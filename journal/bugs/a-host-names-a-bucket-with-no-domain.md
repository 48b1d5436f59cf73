# With no `s3.domain`, a request that names its bucket in the host acts on another

Kind: lost data. Status: partly fixed. Found by: a tester of clients.

**How it showed.** Ruby's SDK, with its default addressing, put `photos/a.jpg` into `docs`. That overwrote `a.jpg` in `photos`. An empty put made a bucket, and `docs` was listed as empty.

**Cause.** Any host outside the domain left the bucket to the path.

**Fix.** A signed request gets 400 if its host begins with the name of a bucket that its access key uses, and its path does not (`s3/src/guard/host.rs`).
Nor can a bucket be created through a host that begins with its name. [The options](../what-no-node-can-see.md).

**Elsewhere.** The same holds for a host outside a domain that is set. Forms and Version 2 links sign their bucket, so they already failed.

**Test.** `with_no_domain_a_host_that_may_name_a_bucket_leads_to_no_other`.

**Cost.** One look in the node's own map for each dot in a host's name; not timed. A cluster at `files.example.com` that has or wants a bucket `files` must set `s3.domain`.

## What is left

The path still decides in these cases, as each may be a right request by path:

- The object's key begins with its own bucket's name. `known_issue_with_no_domain_a_key_that_begins_with_its_buckets_name_is_taken_for_another`
- The host's bucket does not exist, or the node has yet to hear of it.
- Another key owns the host's bucket, and the sender reaches it only by a right on all buckets.
- The request is not signed, and so can only read what is public.
