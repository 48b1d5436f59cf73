# What garbage collection does about reads that disagree

A move destroys its original, so [a wrong read must not be moved](bugs/garbage-collection-keeps-a-wrong-read.md). The question was what to do instead. The last two options were built, and the last stays.

| Option | Why not, or why |
|---|---|
| Never move a damaged chunk | It would also outlast a steady fault that passes. But each object that cannot be repaired would hold a whole extent for ever. |
| Stop the store, as when control reads fail | The first plan. But a disk that reopens has crashed, and if it is the last of three, its partitions then give errors though it has lost nothing. |
| Leave the chunk, and take the next victim | In a spell every victim has such a chunk. Half-moved victims would use up the free extents and free none. |
| Ask for a repair, and read the stretch again each second | It ends when the fault passes or the chunk is replaced. A weak sector in a last copy ends neither way, and [stopped all writes](bugs/a-weak-sector-stops-garbage-collection.md). And it [believed steady zeros](bugs/garbage-collection-believes-a-drive-that-reads-as-zeros.md). |
| **Judge by a control read that must verify** | If no superblock verifies, the drive is at fault, and is waited for, 600 tries at most. If the same one verifies after each of 32 reads that disagree, the sector is, and its extent is set aside for a minute. |

A weak sector is not moved as damaged, as a later read may yet get it right. An extent is set aside only while there is room to empty another, which bounds what half-moved victims can use up.

Recovery believes three equal answers. That is too few for failures, which are all alike: with half of all reads failing, one block in eight would pass for bad.
Each answer now counts together with which control read verified after it. That pair has a chance of a quarter at most, at any rate of errors, and twelve in a row have 6 in 100 million.
To count only failures whose first control read succeeds would never end on a disk whose first superblock is unreadable.

A wrong guess: that one flipped bit in every read would keep the simulator's blocks from ever verifying. They are no longer than a sector, so half of the flips miss them. The tests of the wait change the bytes between reads.

Another: that rereading could end as soon as no superblock verified once. On flaky disks that happens by chance, and writers then waited for a tick in 3 of 16,000 runs.
