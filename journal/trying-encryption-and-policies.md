# Trying encryption and policies as a user

**The question.** Do [encryption](../docs/encryption.md) and [policies](../docs/access.md#policies) keep their promises? A tester who wrote neither read the code, and then used an unoptimized `cairn dev` of three nodes with one disk each.
The clients were boto3, the AWS CLI, curl, `mc`, and OpenTofu 1.11.5 with the AWS provider 6.46.0. The scripts were not kept; what failed has a test in `policies.py`.

## What held

| Tried | Seen |
|---|---|
| SSE-S3, a default and SSE-C: 12 sizes around frames, ranges at each edge, uneven and empty parts, `partNumber`, 16 pairs of copies and of part copies, copies onto themselves, versions, tags, locks, checksums, forms, links, and sizes in listings and rules | About 1,900 checks, and none wrong |
| Five rotations under four writers, with `--faults` and `kill -9` of one node or all. Three were cut short and repeated. The old key was removed after each. | All 588 acknowledged objects were right, and 97 failed writes were absent or right. |
| A node with a wrong or missing key file | 503 for gets, puts, parts and copies; named by `status`; mended with no restart |
| An export from before a rotation and an `erase-folder` | All 588 came back, and so did copies out of the erased folder. Its own objects did not. |
| Disks from before a rotation, and a removed bucket that is revived | Folders' objects got 503 until the old key was put back and rotated out again. Then all were right. |
| `rebuild-registry` from a registry and maps of two rotations ago, with only the newest key | Objects, the default, the block and the `Deny` were there. The `Allow` and a key's policy came with `restore-settings`. |
| A search of disks, flash caches, logs, folders and the export for a mark in the bodies, and for the client's key | Nothing |
| A `Deny` of a bucket or a key, a key's `Allow`, and a prefix, against copies, batches, versions, parts, forms, links, listings, virtual hosts and odd spellings of names. Policies also with temporary credentials. Limits on locks; each flag of the block; hosts; Version 2; the sandbox's header. | About 930 checks, and none got through |
| OpenTofu: a bucket with a policy, a block, ownership, encryption, versioning and rules | The second plan was empty. |
| `mc anonymous set download` and `none`, on two prefixes | Each opened and closed only its own. |

## What failed

[Three gaps in policies](bugs/three-gaps-in-policies.md): two were suspected from the code, and one was seen in passing. And the manual's example for `mc` lacked its last slash, so it also opened `publicity`.

These were left as they are:

- A key file that is empty or malformed keeps its node from starting, with a clear error. One that is missing does not.
- After disks are restored from before a rotation, `status` does not say that folders' keys need the old master key. Each failed get names it.
- A put with `x-amz-acl: public-read` passes a `Deny` of `s3:PutObjectAcl`. It succeeds only in a public bucket, where it changes nothing.

Wrong guesses: that the least size of a part, a rule's size filter or a delete's size condition would count the frames' bytes, and that a change of tags would lose an object's key.

## Not tried

TLS and proxies, a real browser, etcd, more than three nodes, an upgrade from level 3, `master_key_command`, partitions of the network, objects over 20 MB, how many bytes a quota counts, and `cairn import` and `restore`.
