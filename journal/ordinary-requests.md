# Ordinary requests that were refused

**The problem.** The review of commit 13063706 sent requests as MinIO's tools, Lakekeeper and older Java SDKs write them, and several were refused. The rule stays that nothing is accepted and then ignored.

| Request | Was | Is |
|---|---|---|
| A put whose whole checksum is labelled `COMPOSITE`, from MinIO's batch jobs | 501 | Verified, and stored |
| A repeated parameter, signed in the order sent | 403 | Accepted. Only names that mean nothing may be repeated. |
| `mc watch` | 403 | 501. With only the signature mended it would have been given a listing. |
| A day of one digit, or HTTP's older dates on a copy's source | 400, or 200 for 304 | The guard rewrites each date in one form. |
| AssumeRole with `ExternalId`, or with a statement that only allows `kms:` actions | 400 | Accepted, as neither can narrow a right here |
| `${$}` in a policy | 400 | A dollar sign |
| A key's id with `@` | Refused | Imported |
| A download that pauses, through either example balancer | Cut after 60 s | They wait for 300 s, as a node does. |

`cairn_avoided_disks` stayed at 1 for minutes. By reading, the cause is that a breaker for streams is reset only by a stream, and the load had none. The gauge now counts breakers that have acted in the last 30 s. That was not tried on a cluster.

## Still refused

- **Tags in CreateBucket get `MalformedXML`**, now with advice. The review asked for 501, but Terraform's provider [tries again without them](https://github.com/hashicorp/terraform-provider-aws/pull/47530) after `MalformedXML` or `UnsupportedArgument`. `s3s` cannot read them.
- `REDUCED_REDUNDANCY`, another account in `ExpectedBucketOwner`, and a public object in a private bucket. MinIO answers 200 to each.
- `${*}` and `${?}`, as a token's stored policy has no way to say them.
- A lifecycle rule with no filter, as a lost one would expire everything.

## Ceph's s3-tests

Commit 5b39871, all 838 of `test_s3.py`, unchanged: **506 pass**, 238 fail, and 94 skip themselves. The target was 475. The same 506 passed in both runs: before the changes above, at Cairn's commit 1065c91b, and after them.
It ran against `cairn dev --disks 1 --set s3.presigned_v2=true --set cluster.lifecycle_day=10s`, in six or eight parts at once, each with keys of its own. The main user's id and name were `cairn`.

Most failures are features that Cairn refuses: about 55 need KMS, 60 a policy with another principal, action or condition, and 60 an ACL for one user or one object.
In two, a request is served that the suite expects to be denied: **an object is as public as its bucket, even if its put said `private` or nothing.** The manual says so.
