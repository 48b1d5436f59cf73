# What garbage collection does about reads that disagree

A move destroys its original, so [a wrong read must not be moved](bugs/garbage-collection-keeps-a-wrong-read.md). The question was what to do instead. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Never move a damaged chunk | It would also outlast a steady fault that passes. But each object that cannot be repaired would hold a whole extent for ever. |
| Stop the store, as when control reads fail | The first plan. But a disk that reopens has crashed, and if it is the last of three, its partitions then give errors though it has lost nothing. |
| Leave the chunk, and take the next victim | In a spell every victim has such a chunk. Half-moved victims would use up the free extents and free none. |
| **Ask for a repair, and read the stretch again each second** | It ends when the fault passes or the chunk is replaced. A weak sector in a last copy ends neither way, so after 600 tries the store stops. |

Recovery believes three equal answers. That is too few for failures, which are all alike: with half of all reads failing, one block in eight would pass for bad.
A failure now counts together with which control read succeeded after it. That pair has a chance of a quarter at most, at any rate of errors, and twelve in a row have 6 in 100 million.
To count only failures whose first control read succeeds would never end on a disk whose first superblock is unreadable.

A wrong guess: that one flipped bit in every read would keep the simulator's blocks from ever verifying. They are no longer than a sector, so half of the flips miss them. The tests of the wait change the bytes between reads.
