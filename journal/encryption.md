# Encryption at rest: written, and left out of 0.2.0

A stolen disk shows every document. SSE-S3 and SSE-C were written for this release, but were not whole in time, and no independent check had attacked them.
A fault here loses data, so all of it was taken out again, the formats too. **Commit d83ee94c holds the code and its tests.** No release has written these formats.

## The design

| Question | Chosen | Rejected |
|---|---|---|
| Cipher | AES-256-GCM, in frames of 64 KiB, each with a salt and a tag of 16 bytes (0.05%) | AES-CTR keeps sizes, but does not authenticate. Tags in the metadata keep sizes too, but those of 10,000 parts do not fit its 64 KiB. |
| Nonces | A random key for each object. Each upload of a part derives its own from that, its number and a new salt. The nonce is the frame's index, and a flag for the last. | A nonce from the part's number repeats when the part is sent again. One salt at a part's start costs a range a second read. |
| Sizes | The index entry has the overhead, so listings, conditions and lifecycle rules read no metadata. | Computing it from the stored size fails for uneven parts. |
| The object's key | In its metadata, under AES Key Wrap, behind a new first byte that older builds refuse | |
| Nodes with different key files | The map lists the keys that every node has said it has. Only the last of those is written with. | Each node's own newest key: one wrong file makes objects that no peer can read. |
| New fields of the map | They follow the snapshot, so a map that uses none keeps its bytes and checksum. | A new format of the map |
| A bucket's default | Setting it fences every partition, and a put of plaintext that meets the fence fails. | Trusting each node's map, which may be old |
| A copy of an SSE-S3 object | Stays encrypted | Following only the bucket: a rename would decrypt it. |

## What was seen

All runs were of a build from before that commit's last changes, which were never compiled.

- The unit tests of frames, wrapped keys, the map's additions and the samples passed. Frames were simplified afterwards, and their tests not run again.
- Ceph's s3-tests of SSE, without those whose functions are named for KMS or policies: **65 passed, 15 failed**, 1 was skipped.
  - 10: the guard took PutBucketEncryption's `Rule` for a lifecycle rule. The commit has a fix that was not run, so **a bucket's default never ran**.
  - 3 demand the customer's key on every completion. It was demanded only with checksums, as Amazon's documents are remembered to say.
  - 2 want 400 for a part beyond the last, where Cairn gives 416 for any object.
- Of 8 tests with boto3, 2 passed: conditions with lifecycle filters, and the least size of a part. 2 met that `Rule`. In 3, GetObjectAttributes refused the key as malformed,
  probably as boto3 does not encode it for that operation. In 1, the completion of an upload with gaps, which the test sends twice, got `NoSuchUpload`; the cause is unknown.
- The test for plaintext on disks and flash caches, and that of levels, wrong key files and rotation, never passed. Neither property has been shown.
- The cost was not measured. The simulator has no encrypted objects.

## What went wrong

The formats came first, as they had to. But all operations were then written before any real request was sent, so the first run came after the time was up.
One put and one get on a real node, right after the formats, would have left time for the rest.
