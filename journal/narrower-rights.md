# Narrower rights, and an access log

A key had a whole bucket or nothing, for ever, and a public bucket could be listed. An archive with 30 million users needs to let one user's app reach one folder for an hour.

**A prefix belongs to a grant, and is kept apart from whole grants.** One field with an optional prefix would have been shorter. But each existing check asks "what is this key's right on this bucket", and would then have said yes for the whole. With a second table those say no, and only the guard's own check knows of prefixes. Putting the prefix on the key was simpler still, but it could then not differ between buckets.
Narrowing a grant counts as a withdrawal, so a restored map cannot widen it again.

**Temporary credentials store nothing**, as an earlier study proposed: their secret is an HMAC of their token under their key's secret. That study had the token hold a bucket, prefixes and a right. That was dropped, because SDKs can only send an IAM policy, and mapping `s3:PutObject` to `write` would also allow reading and deleting. The token holds the policy's statements instead, and each operation has its IAM action. What is not understood is refused.
They never own a bucket. So none can destroy history or change a setting, and no wrong name of a rare action can let a `Deny` miss one. The cost: one set of credentials cannot be revoked by itself.

**An unlisted bucket is a third value of the old setting**, and not a second setting. `--acl private` then ends it in one change, and a restore treats both alike.

**An imported id can never be one that was revoked.** Its old links and credentials would work again.

**Expiry goes by each node's clock.** Asking most clocks would cost each request a round trip. A node whose clock is over 15 minutes wrong already fails its readiness check.

**The access log** is `tracing-appender`: a file an hour, behind a queue that drops lines when full. Waiting for the disk would let a full log stop the store. It takes named fields only, as a list of secrets to strike out would miss the next one. Without it a request pays one copy of its URI.

**What they cost.** Processor time of the node that is asked, in µs for a presigned get of 4 KiB: the median, and the quartiles, of 30 alternating runs of 1,000 gets on ten connections.
This was the dev profile with two threads a node, on 32 cores with a load of about 70, so only the large differences mean anything.

| Signed with | No log | Log |
|---|---|---|
| A key | 84 (69–100) | 111 (86–130) |
| A key with a prefix | 79 (69–92) | 115 (102–141) |
| Temporary credentials with three statements | 90 (79–104) | 135 (108–159) |

So the log adds about a third, and a policy about a tenth. The log's thread is woken and writes for each line; writing in batches was not tried. [An independent check](attacking-rights-and-setup.md) has the worst case of a policy.
