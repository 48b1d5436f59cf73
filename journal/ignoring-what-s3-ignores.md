# Ignoring what S3 ignores

## The problem

[The guard](s3-guard.md) answered 501 to every parameter and `x-amz-*` header that an operation did not list. An earlier study of d2576b7 found what that cost: a public photo with `?v=7` or behind CloudFront failed, as did `cp -p` onto s3fs,
and `mc mirror -a` copied nothing and exited with 0. Ceph's s3-tests passed 1 of its 249 core tests, because its clean-up sends one harmless header, and 222 with that header taken out (the study's figures).

## The options

| Option | Why not |
|---|---|
| Add each harmless name to the list | A link's parameters cannot be listed. |
| Pass over all that is not built, as `s3s` does | `PUT ?renameObject` empties the object, and a lock or a key for encryption is dropped. |
| Refuse just what today's S3 defines for the operation | S3 gains conditions and subresources every year. The next one would be dropped in silence. |
| **That, and two rules for names that nobody has defined yet** | Chosen. |

The two rules (`s3/src/guard/extras.rs`): a header is refused if its name has a word such as `-if-`, `-checksum`, `-lock-` or `-encryption`; and a write is refused if it has an unknown parameter with no value, which is how S3 selects each new operation.
Whatever is passed over is taken out of the request, so `s3s` cannot act on it. What is signed has not changed, but for `X-Amz-Cf-Id`, and for a Version 2 link's parameters that do nothing.

## Smaller decisions

- **`private` on a write into a public bucket is still accepted**, though it does not hold. It was documented, and s3cmd, s3fs and rclone can send it unasked. PutObjectAcl with `private` is a deliberate act, and is refused there.
- **Settings that were never made** share three operations in the metrics (`GetBucketSetting` and so on). One for each would have added some 30 histograms.
- **`x-amz-tagging-count`** comes from the metadata that a get has anyway. But 13e223f kept changed tags apart, and to look for those costs two more quorum reads. So metadata with tags now ends in a byte that says they are current. Older objects give no count, in place of a wrong one.
  If every copy of a change of tags has rotted, a get still serves the object, but gives no count. At first it gave [the earlier one](attacking-the-front-door.md).
- **An upload in parts gets no default checksum**, though a put does. Its completion would have to read every part's record.
- **A repeated CreateBucket succeeds in `us-east-1`**, as at Amazon ([at first, in every region](attacking-the-front-door.md)). Amazon then resets the ACL. Cairn answers 409 if the ACL or the grouping depth differs.
- **Tags inside CreateBucket are not built.** OpenTofu's provider gets `MalformedXML` for them, and goes on to set them with PutBucketTagging.

## Ceph's s3-tests

Commit 5b39871, unchanged, run serially against `cairn dev` with three keys: **240 of the 249 core tests pass**. Nothing was run against Amazon, so what is said of it here is from its documents and from public reports.

| Fails | Why |
|---|---|
| `multipart_get_part`, `multipart_single_get_part`, `non_multipart_get_part` | They want 400 `InvalidPart` for a part beyond the last. Cairn gives Amazon's 416 `InvalidPartNumber`. |
| `object_set_get_unicode_metadata` | It wants the bytes back. Cairn, like Amazon, encodes them by RFC 2047. |
| `delete_object_if_match` | It wants 204 where there is no object. Cairn gives 404. The suite marks it as failing at Amazon. |
| `list_buckets_anonymous` | It wants an empty list, and gets 403. Marked as failing at Amazon. |
| `multipart_resend_first_finishes_last` | It lists part 1 twice, with two ETags. To accept that is to drop one claim. |
| `object_read_unreadable` | It wants 400 for a key with U+008A. Cairn allows any UTF-8, so the answer is 404. |
| `bucket_get_location` | It wants the region's name, and S3 names `us-east-1` by none. It passes on a cluster in another region. |

Six of the 240 pass because Cairn now **follows the suite where Amazon seems to differ**: a malformed checksum gets `BadDigest` and not `InvalidRequest` (three tests), and GetObjectAttributes writes a composite checksum with its `-N`, as a head does (three).
A script that compares the latter with Amazon's bare form must cut it off. Other tests led to things that Amazon refuses and that do no harm: `If-None-Match` with an ETag on a write, and a body of up to 16 MiB in HTTP's chunks with no length. The second guess [was wrong](bugs/a-retried-stream-is-stored-empty.md).

Wrong guesses. The first run had four failures that were not Cairn's: three from `awscrt`, which the suite does not ask for, and one from running its tests in parallel under one key.
A suffix range of an empty object was made to answer 200, as RFC 9110 allows. An independent case demands the 416 that Cairn always gave, so that was taken back.

## Other clients

Each ran in a network namespace with only loopback. All came from conda-forge.

| Client | Did | At d2576b7 |
|---|---|---|
| s3fs 1.97 | `cp -p`, `cp -a`, `tar x` and `mv`, with equal bytes, modes and dates | Failed to close small files |
| mc | `mirror -a` up, across and down, and `cp -a`, likewise | Copied nothing |
| s5cmd | `cp` and `mv` of `my cat.jpg` beside `my+cat.jpg` | [Moved the wrong one](bugs/a-plus-in-a-copys-source.md) |
| OpenTofu 1.11.5, AWS provider 6.46 | Made, retagged and destroyed a tagged bucket and object, with an empty plan after each change | Failed, by the study |

The study's 14 failing inputs pass. So do all 39 independent cases on rights and strangers, **with no line replaced**: every refusal that they demand is of a condition, a checksum, an unsigned parameter or a header beside a form, and those remain.

## What it costs

One node's processor time in user space, by sampling, in µs a request of 16 KiB. These are three alternating runs of development builds on a busy machine.

| | d2576b7 | Now |
|---|---|---|
| The guard's own functions, for a get | 2.8, 2.8, 2.6 | 2.9, 2.7, 2.5 |
| The same, for a put | 5.8, 6.7, 6.5 | 6.5, 6.5, 6.4 |
| CRCs, for a put | 2.1, 2.6, 2.6 | 5.4, 4.2, 5.0 |
| The whole node, for a put | 365, 382, 392 | 414, 372, 395 |

So the guard costs what it did. The default CRC64NVME adds about 2.4 µs to such a put, and 11 bytes to its metadata, or 15 if it had none. Recent SDKs send a checksum of their own, and pay nothing more.

## Tests

`cairn/tests/s3/extras.py` and `dialects.py`. Against d2576b7 all their tests failed, but for three that demand refusals which it gave too.
