# Removing a bucket

A bucket is closed, listed, and removed if it is empty and has stayed closed. An outside review found two holes in that by reading. The simulator's clients used one bucket and
never removed it, so no run could have found either.

## Dropped too soon

Disks dropped a removed bucket's keys as soon as their map had the removal. If the registry was then rebuilt from maps that lacked it, the bucket came back without its tombstones,
and a member that had missed a delete undid it (24 of 24 seeds). The sweep now waits until the removal is ratified and saved, as forgetting a partition already did.

I then went through everything else that is destroyed on the map's word, and found a second way to the same place. Rounds pass over the keys of a removed bucket. So the
floor can rise while a member still has a deleted value there, and dropping tombstones below the floor waited only for the map to be saved. With the sweep mended, the scene for that
still lost the tombstones in 24 of 24 seeds. Now no entry is dropped under a map whose shape is unratified. Formatting already waited, and orphaned parts and tags are
deleted by ordinary writes.

## Empty, with an object in it

A put fails after reaching A. The remover hears from B and C, and finds the bucket empty. A get then hears from A, writes the value back and shows it, and the removal goes through
(24 of 24 seeds).

| | Why not |
|---|---|
| The remover hears from every disk | One dead disk anywhere would stop all removals. |
| No write-back in a closed bucket | Rounds copy the value too, and then the get needs no write-back. The test has that case. |
| No reads in a closed bucket | A remover that dies would stop all reads until a put came. |
| **A read that finds an object reopens the bucket first** | Chosen. Reopening and removal name the same closing, so the map lets only one of them happen. |

That last sentence is true of one history of the map. After a restore from a backup, a paused remover could make its removal in a second history, and have that ratified. So a reopening
is now a change of shape, and the bucket takes requests again only once it is ratified. This was reasoned, and [a scene checks the wait](bugs/three-fixes-had-no-test.md).

## A failed put on two members

A copy that nobody reads went unguarded. It put a failed put on two members of a removed bucket, and [the sweep brought the bucket back](bugs/a-failed-put-brings-a-removed-bucket-back.md). Only the last option was built.

| | Why not |
|---|---|
| The sweep passes over values born before the closing | Machines that are turned back with their memory acknowledge puts in just those epochs. It would erase them. |
| The remover asks for no read repair, or waits for it | Rounds and other clients' reads copy too. |
| Disks refuse copies into a closed bucket | A remover that dies would stop reads and healing. |
| **A disk reopens the bucket before it copies a value** | Chosen. It needs no new message or rule of the map, and can only keep a bucket. |

I guessed that a move would still get past this, and could not stage it: while a disk joins, the remover needs a quorum with that one too. A missed delete beside a failed put did get past it, with no copy at all.
To take the newest of three entries in every read of a closed bucket would end that, but any failed put that has rotted could then hold up a removal. So that is done only if two members have values.
