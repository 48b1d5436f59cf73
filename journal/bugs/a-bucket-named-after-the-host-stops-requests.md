# A bucket that is named after the cluster's host stops requests by path

Kind: errors. Status: fixed. Found by: a tester of the fix for hosts.

Both cases are costs of [refusing a host that may name a bucket](a-host-names-a-bucket-with-no-domain.md). 0.2.0 served them.

**The bucket has no owner.** A tenant created `files`, and its key was revoked. At `files.example.com`, every key for all buckets then got 400 for reads too.
Such keys are the ones that use a bucket with no owner, as after its creator's key was replaced. One of them may mean that bucket by the host, in the same bytes, and would be given another bucket's object. So the error stays.
To grant some key `owner` on the bucket lets them read again.

**The cluster has several names.** With a bucket `files`, only one of `files.example.com` and `files.internal` can be `s3.domain`, and the other keeps giving 400. And under that domain, `node1.files.example.com` names a bucket `node1`.
Use an address or another name there.

**An attempt that was undone** (commit 2308bb91). A setting listed the cluster's own names, at which no host named a bucket. A tester of that fix listed `node1.s3.test` under the domain `s3.test`, and created a bucket `node1`.
A put of `photos/a` into that bucket then overwrote `a` in `photos`. An error is the smaller harm.

**Fix.** [Hosts are listed](../known-hosts.md), and no bucket's name matters any more. A name under the domain cannot be listed, and if the domain is set later, it wins. `test_a_bucket_that_is_named_after_listed_hosts_stops_no_request`
