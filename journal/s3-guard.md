# How much of a request to leave to `s3s`

**The problem.** `s3s` 0.14.1 is the newest release that our compiler accepts, and six faults in it
were known before we began: an unsigned `x-amz-copy-source` turns a presigned put into a copy; an
`aws-chunked` body that is cut short ends cleanly; trailing checksums are not verified; a chunk is
held whole; presigned URLs may last for ever; and it does not check the region, compare every
signature in constant time, or let Version 2 be turned off. The plan was a thin guard in front.

## What reading and probing it added

Its router passes over what it does not know. Against a service that only prints what it is asked:

| Request | What `s3s` called |
|---|---|
| `DELETE /bucket/key?acl` | delete the object |
| `DELETE /bucket?metadataConfiguration` (boto3's `delete_bucket_metadata_configuration`) | delete the bucket |
| `PUT /bucket/key?renameObject` (boto3's `rename_object`) | put an empty object |
| `PUT /bucket/key?uploadId=1` | put the object |
| a batch delete of `a<![CDATA[b]]>` | delete `a` |

Each loses data and reports success. A list of features to refuse could not be complete either: the
current boto3 already sends headers (`x-amz-checksum-sha512`, `x-amz-object-lock-event-hold`) that
`s3s` has no field for. So the guard has a table of what each operation *does* understand.

By reading only: unsigned chunks are held whole too, and any `POST` of form data is taken for a
browser upload and gathered, up to 5 GB, before access is checked.

## The options

1. **Let `s3s` authenticate, and cap a chunk's size.** The least code. But the format sets no limit,
   so the cap would refuse valid uploads, and the payload's SHA-256 would run on the thread that
   serves other requests. Not built.
2. **Authenticate and decode in the guard; leave typed inputs, XML and errors to `s3s`.** Streaming a
   signed chunk needs the signing key, which `s3s` keeps private, so the guard has to verify
   signatures itself. That is about 300 lines, and settles all six faults in one place.
3. **Also answer gets and puts without `s3s`.** A second style of handler.

A get with an empty handler, 200,000 times, in three runs on a machine that was busy with builds:

| | µs a request |
|---|---|
| `s3s` with its own authentication (option 1) | 7.1, 7.2, 6.4 |
| `s3s` without | 2.8, 2.8, 2.1 |
| our verification, with the day's signing key cached | 1.6, 1.6, 1.1 |

We chose 2. It is also cheaper than 1, by nearly 3 µs, before the guard's other checks are counted.
Option 3 would save at most another 2 to 3 µs, which waits until a profile asks for it.

The risk in verifying signatures ourselves is a mistake shared by the server and its tests. So the
tests sign with botocore, and the chunk and trailer signatures are held to Amazon's worked example.

## A wrong guess: that Version 2 could simply be refused

With default settings and a custom endpoint, both the AWS CLI 1.46.3 and boto3 1.45.11 presign with
Version 2. Refusing it would break `aws s3 presign`. It is accepted for presigned URLs to objects
only, never with a parameter that it cannot sign, and a setting turns it off.

The same clients send `aws-chunked` bodies only over HTTPS, so a test against plain HTTP would never
have seen one. A test put a proxy in between, and counted them. Today `over_tls.py` uses the
node's own TLS.
