# One old disk brings a removed bucket back

Kind: wrong answer. Status: fixed. Found by: a tester of the core.

**How it showed.** A bucket was emptied and removed. Partitions moved, and one node restarted with an older image of its disk. The bucket was listed as `NAME-recovered-ID`, and `possibly-stale` reads gave 15 of 20 deleted objects.

**Cause.** `Catalog::revive_reseated` takes each object on a disk that has gone back past a move for [the last copy of a put that came after the removal](../one-copy-in-a-removed-bucket.md).

**Fix.** Such a disk revives nothing. It is recorded as lost, hands over its other keys, and keeps those objects until an operator replaces it, with the advice to export them first (`upkeep/disk/open/removed_buckets.rs`).
That is what any lost disk does, so it needs no new note or command. The first fix did so only beside a current `state_dir` and healthy peers, and a tester of it found that a rebuild of the registry undid it. Now:

- It goes for a restored `state_dir` too, unless something shows that the node may have taken such a put: it has found itself restored with its memory, or a peer has gone back as well.
- Peers that are away are waited for. One that is only behind, or has crashed, is no obstacle.
- A lost disk revives nothing for a removal that a rebuild has made unsure. `format_unasked` does not erase it.

**Test.** `one_old_disk_brings_no_removed_bucket_back_after_a_move` and the four scenes after it, in `returning_buckets.rs`. They demand the object's bytes on a drive whose node says to export it.

**Cost.** Such a disk is rebuilt and needs `replace`, where it would have caught up. It stays closed while a peer is away, until that is given up.
If a machine did take such a put, and restarted before it was found out, beside peers that never went back, its last copy is shown only by an export. So are a lost disk's puts from another history than a rebuilt map's. No request's path is changed.

## What is left

The bucket still returns for a machine that is found to have been restored with its memory. It also does if a fellow member is lost, given up or restored too, as the partition may then need the disk; and [for some members](a-rebuild-brings-a-removed-bucket-back.md#what-is-left) that missed both the deletes and a rebuild.

Compare two runs. In one, an object is put, disk A is copied, the object is deleted, the bucket removed, the partition moved, and A put back. In the other the bucket is removed while empty, and the partition moved.
The old members are then restored with their memory and acknowledge the put, and all but A get their newer disks back. Once tombstones are dropped, nothing that Cairn records tells these apart, and in the second A has the last copy.

The scenes `they_keep_that_put_if_*` demand a revival in the second. Of these options, the fourth was built:

| | Why not |
|---|---|
| Revive only for an object that was born after the removal | Restored machines write with the epochs and clocks of before it. |
| Revive only if another disk has gone back too | It erases the last copy in the second run, and wherever the others were lost and forgotten. |
| Spare objects below a floor that the old disk has noted | It seems safe, but floors rise only where there were deletes, so it misses the case above. |
| Retire the disk whatever it has found | Every removal stood, and the export had the put. But the history's oracle rightly took an acknowledged put that no request can read for lost, in three scenes on all 24 seeds. It was narrowed to the fix above. |
| Keep the objects on a disk that goes on serving | It needs a note that sweeps, digests and hand-overs obey, and a command that ends it. It would mend the cases in which the disk cannot be spared. |

The test is `known_issue_a_machine_that_is_restored_with_its_memory_brings_a_removed_bucket_back`.

## How it was closed

No disk [revives a bucket, or erases its objects, unasked](../keeping-removed-buckets.md) any more. That replaces the fixes above, and leaves nothing of this bug. The test is `a_machine_that_is_restored_with_its_memory_brings_no_removed_bucket_back`.
