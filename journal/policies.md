# Policies for buckets and keys

**The problem.** In the review of commit 13063706, one prefix could not be public, OpenTofu failed on a policy, a public access block and ownership, emptying a trash took the `owner` right, and any `write` key could lock an object for a century.

The options below were judged by reasoning. Only the chosen ones were built, and nothing was timed.

## What a restore does

| Option | Why, or why not |
|---|---|
| Off, as for CORS rules | It drops a `Deny`, and so widens rights. |
| Kept, as for tags | An old image would make public again what was made private since. |
| Two settings, a kept text and a switch | Two changes can be torn apart, and a key's policy is no setting of a bucket. |
| **One record with the text and a flag, which any recall sets** | A `Deny` holds, and an `Allow` waits for an owner or `restore-settings`. GetBucketPolicy leaves out what is not in force, so OpenTofu sees the difference and mends it. |

These records are the map's *terms*. The public access block, ownership and [hosts](known-hosts.md) use them too, so there is one new change and one new entry of the catalog. A recovery can rename a bucket, so its policy is matched without the name.

## What a key's policy means

| Option | Why, or why not |
|---|---|
| It narrows the key's rights, as a session's does | An `Allow` with no right beneath it would not hold, and deleting a version would need a special case. |
| **It adds to them, and a `Deny` wins** | That is IAM's rule. |

So "is an owner" could no longer be asked in general. A policy that allows puts would have passed for an owner, and replaced an old null version. Each such place now names its action.

## Requests that are under way

A request is checked again under each newer map, but only for its own action. It may have relied on others, as for each name of a batch.

| Option | Why, or why not |
|---|---|
| Fail every request that meets a change of policy | It would end long uploads, and PutBucketPolicy itself. |
| Keep each action, and judge all again | A batch would judge 1,000 names at each of 1,000 commits. |
| **Note the policies when another action is first allowed, and answer 503 if they change** | Only a true race pays. |

## Smaller choices

- A misspelled action, or an object's action on a bucket's resource, makes a `Deny` that does nothing. Both are refused. The list of actions comes from the table of operations, so a new operation is covered.
- A part shows no encryption, and PutObjectRetention shows its date only in its body. A `Deny` can wait for those, but an `Allow` would have to admit on trust, so it may not test them.
- `s3.buffering_proxies` promises another header, so proxies that tell of TLS have their own list. One that gives no version counts as TLS 1.0.
- DeleteBucketPolicy also ends a public ACL, unlike at Amazon, because `mc anonymous set none` then says "private". PutBucketPolicy does not, or OpenTofu's ACL and policy would undo each other. So a bucket with a public ACL and a policy that only denies stays public after `set none`, as at Amazon.
