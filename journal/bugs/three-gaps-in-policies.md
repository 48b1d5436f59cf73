# Three gaps in policies

Kind: security. Status: fixed. Found by: [a tester of encryption and policies](../trying-encryption-and-policies.md).

**How it showed.**

- A key that was denied `s3:PutBucketAcl` made a public bucket, with CreateBucket. So it could turn on Object Lock.
- A `Deny` of `s3:GetObject` with a condition on `s3:prefix` was accepted, and denied nothing. So was one of both listings and gets that named only the bucket.
- DeleteBucketPolicy left a bucket's being public as it was while a block suspended that. When the block went, everybody could read again.

**Cause.** Only the headers of an object's write implied other actions. A statement passed if any one of its actions fitted a resource, and conditions were not held against actions. The delete looked at what was in force, and not at what was set.

**Fix.** CreateBucket is also judged as the actions that its headers stand for. Each action of a `Deny` must fit a resource and every condition; for a pattern, one of its actions must. An `Allow` is as lenient as before, since it can only give less than it seems to. The delete looks at the setting.

**Test.** In `policies.py`: `test_a_bucket_is_not_created_with_a_setting_that_is_denied`, `test_a_deny_is_refused_if_it_could_never_hold_for_one_of_its_actions` and `test_to_delete_the_policy_also_ends_what_a_block_has_suspended`.
