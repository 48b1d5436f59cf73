# A bucket that is named after the cluster's host stops requests by path

Kind: errors. Status: open. Found by: a tester of the fix for hosts.

Both cases are costs of [refusing a host that may name a bucket](a-host-names-a-bucket-with-no-domain.md). 0.2.0 served them.

**The bucket has no owner.** A tenant created `files`, and its key was revoked. At `files.example.com`, every key for all buckets then got 400 for reads too.
Such keys are the ones that use a bucket with no owner, as after its creator's key was replaced. One of them may mean that bucket by the host, in the same bytes, and would be given another bucket's object. So the error stays.
To grant some key `owner` on the bucket lets them read again. `known_issue_a_bucket_with_no_owner_that_is_named_after_the_host_stops_reads`

**The cluster has several names.** With a bucket `files`, only one of `files.example.com` and `files.internal` can be `s3.domain`, and the other keeps giving 400. And under that domain, `node1.files.example.com` names a bucket `node1`.
Use an address or another name there. `known_issue_only_one_name_of_a_cluster_may_begin_with_a_buckets`

**An attempt that was undone** (commit 2308bb91). A setting listed the cluster's own names, at which no host named a bucket. A tester of that fix listed `node1.s3.test` under the domain `s3.test`, and created a bucket `node1`.
A put of `photos/a` into that bucket then overwrote `a` in `photos`. An error is the smaller harm. Left to try: refuse such a bucket or such a name.
