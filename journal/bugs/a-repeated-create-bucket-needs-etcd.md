# rclone cannot upload a single file while etcd is down

Kind: errors. Status: fixed. Found by: a tester of rights.

**How it showed.** With etcd down and all nodes well, rclone with its defaults could not upload a single file. It first sends CreateBucket for the bucket that exists, and that got 503.

**Cause.** `Coordinator::create_bucket` asks the registry even if the node's map has the bucket.

**Fix.** A bucket that is there and not closing is now confirmed as for HeadBucket: by the registry or, if that is down, by most nodes. A removal first closes its bucket and lists it on a quorum of each partition, so those nodes know of one that is under way.

**Test.** `creating_a_bucket_that_exists_needs_no_etcd`
