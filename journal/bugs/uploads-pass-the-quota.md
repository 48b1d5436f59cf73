# A bucket at its quota can fill the cluster with empty uploads

Kind: security. Status: open. Found by: a tester of rights.

**How it showed.** A key whose only bucket was at its quota of 1 MiB went on sending CreateMultipartUpload, with about 7 KB of headers each. Puts to another bucket then got 507, while `buckets` showed 1 MiB.

**Cause.** `adds_data` in `guard/mod.rs` covers only requests with a body or a source, and an upload's own record is not counted. No fix was tried.

**Test.** `known_issue_a_bucket_at_its_quota_takes_new_uploads`. It shows that an upload is taken, and does not fill the disks.
