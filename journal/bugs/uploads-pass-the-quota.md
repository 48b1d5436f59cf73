# A bucket at its quota can fill the cluster with empty uploads

Kind: security. Status: fixed. Found by: a tester of rights.

**How it showed.** A key whose only bucket was at its quota of 1 MiB went on sending CreateMultipartUpload, with about 7 KB of headers each. Puts to another bucket then got 507, while `buckets` showed 1 MiB.

**Cause.** `adds_data` in `guard/mod.rs` covers only requests with a body or a source, and an upload's own record is not counted.

**Fix.** CreateMultipartUpload counts as bringing data, and gets `QuotaExceeded`. A quota still counts no metadata, of uploads or of objects, which the threat model says.

**Test.** `a_bucket_is_counted_and_held_to_its_quota`.
