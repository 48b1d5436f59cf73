# New metadata links the bytes

S3 changes metadata by a copy onto itself. Cairn read the object, hashed it and wrote it to three disks again. The review of commit 13063706 timed that at 6 times MinIO and 30 times SeaweedFS for 128 MiB.
A change of tags already *links* the bytes: each member writes a new entry that points at the chunks that it has. The protocol does not see the difference, so the model is unchanged.

The rule: **a link must give the same answers as a copy.**

| Case | Chosen | What else was weighed |
|---|---|---|
| One part, with a checksum | Link. | |
| Several parts, or another checksum | Read and hash, then link. Later changes read nothing. | To keep the ETag `…-N`, as MinIO does, would read nothing. That was built once (60fa40fd). The history check failed on it, as S3 and every earlier release give the MD5. |
| Versions | Link, and count the bytes for both. | See below. |
| Encrypted, under the same key | Link, and keep the envelope. | |
| Encrypted under another key, or in parts | Copy. | To wrap the object's key anew would leave the old envelope in the last chunk, which stays live. Erasing the folder's key would then not erase the object. Parts have frames of their own. |
| Up to 1 MiB | Copy. | It has been read by then, and a link would cost each get a second seek. |
| A disk of the key is catching up | Copy. | Its copy starts over at each new date. Links could come faster than it copies, [as tags once did](bugs/tags-starve-a-copy.md). |

## Two versions that share bytes

No new message seemed to be needed, as `Source::Shared` can name another key. But a store counts linked chunks once, and knows of that only in memory. So a disk would take any number of such versions,
be over its capacity after a restart, and not fit on the disk that replaces it. `Source::SharedBeside`, at level 4, is admitted and counted like a put of that size. It saves time, and no room.

The price: an extent with shared chunks looks fuller than it is, so its garbage is collected later. One rotten block damages each version that shares it on that disk, and repair gives each a copy of its own.

## Checks

In fresh seeds, seven of ten copies onto themselves link, at any size and whether or not a disk is catching up (`--force links=0` for none, `--force copies=10` for many). `cluster/src/tests/links.rs` counts bytes and room, and `cairn/tests/s3/new_metadata.py` has each row above but the last two.

[The timings](operations-beside-minio.md) are with those of the other operations.
