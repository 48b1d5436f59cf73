# What a request costs now

**The problem.** `thumbnails` on flash had become [a tenth slower](measuring-full-disks.md#flash) than d2576b7, and nobody had profiled it.
The aims were 1.1 times d2576b7 for each core with a plain build, and 1.35 times with a profile-guided one.
**Both are missed, and the loss is not won back: a plain build has 0.87 times on 3 nodes, and 0.97 on 24.** What the two changes below add to these figures is not known.

## Where the time went

Side by side on a very busy machine, once, an operation took 415 µs at d2576b7 and 455 at fa590a3d. A profile of the latter with frame pointers (15,562 samples, 3,000 objects) had:

| | % of the nodes' time |
|---|--:|
| Dates: noting that of a deleted object (4.3), and telling them in a vote (0.8) | 5.1 |
| Settling keys, and the digests' watcher, part of which is old | about 2 |
| The flush note: the blocking pool (4.4) and its task (1.6). It is not new | 6.0 |
| The allocator; copying. Both have grown, by about 1 each, and have no single source | 8.2; 4.0 |

The rows overlap. With so few objects, many deletes are of young ones, whose dates must be noted. So the first row is probably smaller on the full workload.

## Two changes

**No `stat` before the flush note is written.** On this ext4, which has no journal, the profile showed flushes writing inodes. Recent Linux gives a write a precise time if the file's times
were read since the last, which dirties the inode. The length now comes from a seek. Medians of a small program that took turns among the ways to save:

| | Processor, µs | Wall, µs |
|---|--:|--:|
| Open, `stat`, write, flush | 102 | 206 |
| **Open, seek, write, flush** | 64 | 141 |
| Kept open | 52 | 127 |
| Kept open, direct | 49 | 123 |

To keep the file open would miss that the folder has been removed or replaced, and direct I/O needs a longer file. Writing the note on the disk's own thread was not built.

**A delete shares one flush with the note of its date.** An idle disk began to flush the note at once, and the tombstone waited for the next flush. A unit test counts the flushes: 3 on the three disks, where there were 6.
It takes the store's lock twice more for each delete. A busy disk gains less, as both already joined one batch.

## Old and new

Three runs each, in turns, on an otherwise idle virtual machine: `cairn dev` on 16 cores, and `cairn bench --clients 128 --warmup 1s --duration 4s` on the other 16. No request failed, and no answer was wrong.
The host delayed the first pair. The 24 nodes had `--disk-size 512MiB --cache-size 64MiB`.

| Operations a second (for each core-second) | d2576b7 | a01c5b83, with both changes |
|---|---|---|
| `thumbnails`, 3 nodes | 27,100, 39,010, 39,755 (2,638, 3,530, 3,432) | 22,003, 36,600, 36,146 (2,140, 3,237, 2,990) |
| `thumbnails`, 24 nodes | 11,874, 15,729, 14,906 (883, 1,150, 1,089) | 11,003, 14,456, 14,272 (811, 1,058, 1,062) |
| `archive`, 3 nodes, 3,000 objects | 7,966, 13,753, 13,424 (671, 1,152, 1,056) | 7,996, 12,993, 9,981 (743, 1,031, 725) |

`archive` has 0.70 times for each core by medians, but its pairs give 1.11, 0.89 and 0.69, so the size of that loss is unknown. It was not compared with 8fd3ddf.
A build without the two changes did not finish in time, so **neither was measured alone on a cluster**.

## The profile-guided build failed

e9f4f30c has `cargo xtask pgo`, which builds with counters, loads four nodes, and builds again. In that last step rustc 1.95 dies of SIGSEGV, in LLVM's `AsmPrinter`.
An earlier study had met this with thin LTO and frame pointers, and I wrongly hoped that the frame pointers were the cause. Without either, the study saved 17%, and 24% with huge pages and fewer threads.
The command was taken out. The next thing to try is a Cargo profile with `lto = false` for both builds.

## Overwrites of the most-read keys

    cairn bench --size 4KiB..1MiB --mix 1,0,1 --objects 1000 --clients 128

In the runs above a01c5b83 served 5,329, 8,317 and 8,126 a second, and the p99 of gets was **62**, 39 and 40 ms, against a limit of 50. Nothing was changed for it.
On the busy machine fa590a3d had 174 and 231 ms, and 492 with 256 clients. There, in single runs, `state_dir` in memory made no difference (178 ms), so the flush note is not the cause.
Even popularity gave 135 ms, and 98 read repairs in place of 1,060. I take it that a get of a busy key waits for the slowest member to flush what the other two have. To avoid that would change the protocol.
