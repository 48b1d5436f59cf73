# Requests do what a policy denies, beside their own action

Kind: security. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A `Deny` of `s3:GetObjectAttributes` did nothing. A copy carried tags that its sender might neither read nor write, a get showed a lock and the count of tags, and a conditional write told an object's ETag or size to a sender that might not get it.

**Cause.** A request's actions were worked out from its head alone, one for each operation.

**Fix.** [Each takes the action that it uses](../../docs/access.md#temporary-credentials). A `Precondition` can be made only with a `Permit`, so no write has a condition without that check.

**Elsewhere.** `x-amz-acl` on a put takes no action, as it changes nothing. `x-amz-expiration` can still show that a rule's tag matches. Temporary credentials can never bypass a lock.

**Tests.** The last four of `crates/cairn/tests/s3/narrow_attacks.py`.

**Cost.** A policy that relied on the gap needs the action added. Requests without temporary credentials do no more than before.
