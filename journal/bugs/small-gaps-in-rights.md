# Four small gaps in links and rights

Kind: security. Status: fixed. Found by: a tester of rights.

**How it showed.**

- `mc anonymous set none` says "private", and the bucket stays public.
- A Version 2 link for `?attributes` gives the object's body once that word is dropped, and one that was made for a length of 10 bytes takes 5 MiB.
- A repeated `revoke-key` never exits with 0, even if the first run asked to be repeated.
- `withdraw ID '*'` does not say that the key still owns the buckets that it made.

**Cause.** `mc` deletes the bucket's policy, which succeeds as there is none, and leaves the ACL alone. Version 2 signs neither `?attributes` nor the length. A key that has been revoked is refused like one that never was, though only once its revocation is in force. A creator's right is a grant on that bucket, apart from the one on `'*'`.

**Fix.** [Version 2 is off](a-version-2-link-carries-unsigned-conditions.md#version-2-is-now-off). A public bucket shows [a policy](../policies.md), and to delete that makes it private. A repeated `revoke-key` succeeds once the revocation is in force and on most nodes' disks; an id that was never a key is still refused. `withdraw` names the buckets that are left.

**Test.** `defaults.Links`, `defaults.Rights`, and `test_a_public_bucket_shows_a_policy_and_to_delete_that_makes_it_private`.
