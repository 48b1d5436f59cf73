# rclone cannot upload a single file while etcd is down

Kind: errors. Status: open. Found by: a tester of rights.

**How it showed.** With etcd down and all nodes well, rclone with its defaults could not upload a single file. It first sends CreateBucket for the bucket that exists, and that got 503.

**Cause.** `Coordinator::create_bucket` asks the registry even if the node's map has the bucket. No fix was tried.

**Test.** `known_issue_creating_a_bucket_that_exists_needs_etcd`
