# Flash, measured again, and the build by profile

**The problem.** The published figures on flash were [taken with an allocator's cache and a deeper read-ahead](the-processor-on-24-nodes.md) that have since been removed. The table of operations had had [one run, on an overloaded machine](operations-beside-minio.md). And the build by profile crashed the compiler.

| Aim | Result |
|---|---|
| 1.5 times 13063706 for a core on 24 nodes, in the package | **Missed:** 1.32, 1.29 and 1.25 |
| A plain build as cheap as the first version, 8fd3ddf | **Missed.** That was not run again. It served 1.17 to 1.24 times as much as 13063706, and a plain build serves 0.97 to 1.00. |
| `archive` at twice the best peer, or within a fifth of the device | The first is met, with 4.1 to 5.9 times MinIO. The second is not: 65 to 72%. |
| No operation over 1.1 times the best peer | **Missed** in 3 rows of 59, and in two that the review did not have. Only MinIO was run. |

## The build by profile

| Build with a profile | Result |
|---|---|
| Thin LTO, or `lto = false`, which still runs it among a crate's units | rustc 1.95 crashes |
| Fat LTO | Not tried again. It had crashed once, and takes longest. |
| **`lto = "off"` and `codegen-units = 1`** | Three builds of three, from two profiles. **This is `cargo xtask pgo`, and the Debian package.** |

The compiler's fault itself was not found. A core serves 1.19 to 1.24 times as much as with a plain release build on 24 nodes, and 1.25 to 1.34 on four. The single unit was not timed without the profile.
The profile is mostly of `thumbnails` too, on six nodes and with other keys, so other traffic may gain less.

It costs two builds, each with four minutes or more on one core for the crate `cairn`. The whole command took 22 minutes on a busy machine, with the libraries already built. It needs `llvm-profdata`.
So `cargo build`, `cargo install` and the image stay plain. The image's build could not be tried.

The tests run on plain builds, and each profile gives other machine code. Each of the two binaries passed four of the audit's scenarios, with kills, partitions and bad disks. `python3 audit target/pgo/cairn --short` checks a package's binary.

## Method

A quiet virtual machine of 32 cores had the servers on 16 and the load on the rest, with one virtual disk and real flushes. 24 GiB were written to it first. Every run had a fresh cluster, and the stores took turns in three rounds, the second in reverse.
"Plain" and "package" are commit 5e000a08. The package's profile was made on another machine. MinIO is 2025-01-20, on four nodes at 2 data + 2 parity.

## Many clients

`cairn bench --clients 128` ran for 5 s, after 1 s of warming. No request failed, and no answer was wrong.

| `thumbnails`, 20,000 objects | A second | For a core-second |
|---|---|---|
| 24 nodes of two disks: 13063706 | 14,705, 14,687, 16,566 | 1,068, 1,075, 1,199 |
| Plain | 16,228, 15,656, 16,767 | 1,188, 1,142, 1,211 |
| **Package** | 19,259, 18,887, 20,302 | 1,411, 1,386, 1,497 |
| Four nodes of one disk: 13063706 | 38,512, 37,161, 39,315 | 2,877, 2,792, 2,901 |
| Plain | 39,378, 37,441, 38,718 | 2,866, 2,747, 2,809 |
| Plain, with SSE-S3 | 38,537, 36,029, 37,614 | 2,775, 2,612, 2,697 |
| **Package** | 47,639, 46,784, 49,879 | 3,590, 3,565, 3,769 |
| MinIO, with 5,000 objects | 3,324, 2,758, 3,212 | 245, 205, 237 |

So on four nodes a plain build is no quicker than 13063706. With the allocator's cache it had been 3 to 11% ahead. A profile on eight busy nodes, without LTO, is flat: no function of Cairn's takes over 0.6%, and the kernel takes 40%.

| `archive`, 3,000 objects, four nodes | A second | For a core-second | Device written, MB/s | Small puts' p99, ms |
|---|---|---|---|---|
| 13063706 | 12,474, 12,881, 11,989 | 888, 1,050, 904 | 1,368, 1,431, 1,235 | 48, 96, 64 |
| **Plain** | 14,435, 13,274, 9,905 | 1,023, 1,090, 927 | 1,462, 1,439, 1,106 | 42, 105, 205 |
| Plain, with SSE-S3 | 12,156, 9,727, 11,820 | 973, 792, 867 | 1,279, 1,152, 1,334 | 119, 146, 75 |
| MinIO | 2,436, 2,473, 2,432 | 192, 181, 179 | 213, 192, 222 | 532, 420, 508 |
| `fio`: four new files, direct, 1 MiB, four deep | | | 2,040, 2,127, 1,693 | |

No gain over 13063706 is shown. Cairn wrote as much as on the earlier day but for one run, and `fio` wrote more. The package was not run here.

**Encryption** costs a core 3 to 5% of its `thumbnails`. On `archive` it cost 5, 27 and 6%, where runs of one build differ by up to 18%.

## Single operations

These are the rows of the review of commit 13063706, but for its four with TLS. One client in Python sent them to four nodes of a plain build, and checked the lengths of the answers. The three rows of 64 clients used `cairn bench`.
By the medians of three runs, **Cairn was quicker in 54 of 59, and took half the time or less in 28**. Three were over 1.1 times. The last two rows here are additional, and the very last checked every byte.

| ms, each run | Cairn | MinIO |
|---|---|---|
| Put 4 KiB | 2.3, 1.9, 2.5 | 6.1, 5.1, 5.8 |
| Get 4 KiB | 0.67, 0.51, 0.65 | 2.3, 2.0, 2.4 |
| Put 16 MiB | 46, 42, 48 | 56, 49, 51 |
| Get 16 MiB | 28, 14, 16 | 21, 16, 18 |
| Put 128 MiB | 244, 228, 235 | 261, 240, 244 |
| The same in parts, four at once | 232, 227, 257 | 242, 227, 252 |
| Get 128 MiB, the median of three objects | 210, 98, 99 | 137, 132, 132 |
| Copy 128 MiB | 316, 239, 303 | 284, 291, 284 |
| Get 2 GiB | 2,590, 1,814, 1,810 | 2,594, 2,495, 2,394 |
| **Put 2 GiB** | 9,120, 3,861, 6,133 | 4,589, 3,819, 3,766 |
| **CreateBucket** | 15.6, 14.1, 15.8 | 9.0, 8.7, 9.2 |
| **DeleteBucket** | 10.8, 10.2, 10.0 | 5.7, 5.0, 5.8 |
| **The first new metadata of 128 MiB in parts** | 290, 248, 247 | 36, 12, 11 |
| **Get 128 MiB through the slowest node** | 239, 205, 182 | 154, 142, 143 |

Put-if-absent and the versioned delete, which had trailed on the overloaded machine, do not on a quiet one. In the first run they took 5.4 and 2.0 ms, and MinIO 7.0 and 2.4.
The review found SeaweedFS quicker than MinIO for tags and for new metadata of 128 MiB, which now takes Cairn 7 ms. It was not run again.

### The roofline of those that trail

| | The least that it could take | At it? |
|---|---|---|
| Put 2 GiB | The MD5 takes 3.2 s. Beside it, three copies take 3.0 to 3.8 s at `fio`'s rate, as the nodes share one device. | In one run of three. **The other two are not explained.** Blocks that the virtual disk had never written are a guess. |
| CreateBucket | [Four flushed steps in turn](operations-beside-minio.md#which-rows-are-at-their-roofline). At the time of a small put each, that is 9 ms, as MinIO takes. | No. The other 6 ms were not traced. |
| DeleteBucket | Two changes of the map, to close and to remove, and two listings. MinIO flushes no delete. | Not traced. Fewer steps would be a new rule. |
| The first new metadata in parts | S3 gives the copy an MD5 for its ETag, which takes 203 ms. MinIO keeps the old ETag. | At 82% of it |
| Get through a node with no copy | 99 ms, as through a member, if the two hops overlapped | No. [A deeper read-ahead](the-processor-on-24-nodes.md#long-gets) gave 138 to 176, and must first be charged to its client. |

None was mended. The changes of buckets are steps that keep an acknowledged put from being lost, and they are rare.
