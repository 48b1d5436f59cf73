# A virtual host in another case, or with a final dot, acts on another bucket

Kind: wrong answer. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

With `s3.domain = s3.example.com`, `DELETE /backups/k` to `Photos.s3.example.com` deleted `k` from the bucket `backups`, and not `backups/k` from `photos`.

## Cause

The host was compared byte for byte, and whatever did not match left the bucket to the path.

## Fix

Case and final dots are ignored. A host under the domain names a bucket or is refused (`s3/src/guard/mod.rs`).

## Test

`test_a_host_under_the_domain_never_leaves_the_bucket_to_the_path` in `cairn/tests/s3/settings.py`.

## Cost

A node that was reached as `n1.s3.example.com` with the bucket in the path needs a name outside the domain.

Attacked: only read. Nothing was found.
