# One old disk brings a removed bucket back

Kind: wrong answer. Status: open. Found by: a tester of the core.

**How it showed.** A bucket was emptied and removed. Partitions moved, and one node restarted with an older image of its disk. The bucket was listed as `NAME-recovered-ID`, and `possibly-stale` reads gave 15 of 20 deleted objects.

**Cause.** `Catalog::revive_reseated` takes each object on a disk that has gone back past a move for [the last copy of a put that came after the removal](../one-copy-in-a-removed-bucket.md).

**Why it is open.** Compare two runs. In one, an object is put, disk A is copied, the object is deleted, the bucket removed, the partition moved, and A put back. In the other the bucket is removed while empty, and the partition moved.
The old members are then restored with their memory and acknowledge the put, and all but A get their newer disks back. Once tombstones are dropped, nothing that Cairn records tells these apart, and in the second A has the last copy.

None of these was built:

| | Why not |
|---|---|
| Revive only for an object that was born after the removal | Restored machines write with the epochs and clocks of before it. |
| Revive only if another disk has gone back too | It erases the last copy in the second run, and wherever the others were lost and forgotten. |
| Spare objects below a floor that the old disk has noted | It seems safe, but floors rise only where there were deletes, so it misses the case above. |
| Keep the objects for export, and revive nothing | It is safe, but needs a note on the disk that sweeps and hand-overs obey, and a command that ends it. This is the likeliest fix. |

**Test.** `known_issue_one_old_disk_brings_a_removed_bucket_back_after_a_move`.
