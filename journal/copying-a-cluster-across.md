# Copying a cluster across

**The problem.** No later build opens the disks of commit 8f6f3dc, and its users had no tested way to bring their objects along. A reader for that format would have to be kept for ever.
A copy over S3, while the old cluster runs, needs nothing in Cairn.

**rclone was tried first**, as the client that people have: `rclone sync --metadata old: new:`, with Debian's 1.60, from 8f6f3dc to d2576b7. The 23 objects were those of the test below.

| | rclone 1.60 | `tools/copy_cluster.py` |
|---|---|---|
| Objects that arrived | 18. It left out `../up`, `/lead`, `a//b`, `folder/`, and one with 1,800 bytes of metadata that is not ASCII | 23 |
| Bytes, user metadata, and headers but `Expires` | Kept, and two entries of metadata added | Kept |
| `Expires: 0`, tags, checksums | Lost | Kept |
| The ETag of an upload in parts | Changed | Kept, by sending the same parts |
| An empty bucket, with its ACL and CORS rules | Not copied | Kept |

Later versions of rclone were not tried. The script uses only boto3. It checks each copy by comparing what both clusters say of it, where the ETag stands for the bytes: the new cluster computes that from what it received.

**What failed on the way.** Cairn returns metadata that is not ASCII in Base64, which is a third longer, so sending it back broke the limit of 2 KiB. The script now decodes it, but only in that case, since signing text that is not ASCII is where clients differ.
Later, Cairn began to give a CRC64NVME to a put that brings no checksum. The script then called those copies wrong, and the test caught it. It now allows that one difference.

**Replacing needs `--mirror`.** A run after clients have moved would otherwise undo their writes, and so would one with its two arguments swapped.

**What cannot be carried.** S3 has no way to set a date. The old build shows neither a bucket's grouping depth nor a key's secret. A standard header that is not UTF-8 fails that object, with a message; that was not tried.

**The test** builds 8f6f3dc from the repository's history, and runs the two lines of `docs/upgrading.md` against it. Unoptimized, that build took 2 minutes on a busy machine, and 7 minutes of processor time, once for each `target/`.
The script was not timed on a large cluster. It makes seven requests for each object, all from one machine.
