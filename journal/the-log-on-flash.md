# The log on flash

## The problem

A full hard disk held 142 operations a second, and missed its limits when a node died. The review of commit 13063706 found that seeks for commits took a fifth of every second, and that a put
waited 70 ms on purpose to share one. Its prototype put the log in extents on flash and held 220 to 300. But it had no format and no recovery, its simulator missed one of two edges, and once
its flash was full the log stayed on the platter and took the time that was to empty the flash.

Until now flash took no part in an acknowledgement. [docs/store.md](../crates/store/README.md#the-log-on-flash) has the design as it is.

## How it was measured

`store-bench flash-log` runs one store on the model of a drive, in simulated time: 8 GiB with ten extents of flash (1%), write cache off, 85% full, with 60% of the objects overwritten.
It gets one disk's share of the cluster's operations, with even popularity. Each figure is one run. No get can choose the nearest of three heads, so gets are dearer than in a cluster, and their
p99 of 70 to 90 ms says nothing about the limits. The disk's time, in ms a second, is what compares.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| How is flash addressed? | One device, with the area at offset 2^60 and a flush of its own | Two devices, which every wrapper and simulator would have had to know. Or the prototype's offsets after the last extent, which move when a device grows |
| How is old flash noticed? | The label is rewritten before each superblock, with its generation | A label that is written once. That shows a blank or foreign area, but not one that has gone back, nor a platter that has. Replaying a later log onto an older platter would record moves whose copies are not there, and then reset their sources |
| What if the area is wrong? | Refuse, unless the caller gives it up | Going back at once. One missing mount on three nodes would then destroy writes that were intact |
| And if its reads fail? | An error, even then | Calling it lost. A bad spell proves nothing |
| What of entries that point there? | One pass before serving makes them lost objects | Finding out at each read. Digests would then agree with the peers', and nothing would repair them |
| Where does the log go then? | To three free extents that never count as free | Any free ones. A full disk has none to spare, and would not have opened |
| Who owns the chunks on flash? | The reverse index follows all of the flash, always | The prototype's pass over the newest runs for each extent. It had to wait for any pass that the platter's victims needed, which on 16 TB is a pass over the whole index |
| How does the log change drives? | It *skips* the rest of its extent, and recovery searches the next two | Waiting for three extents to fill, which an idle disk never does. Or a jump at a checkpoint, for which every put would wait |

A lost object keeps none of its chunks, even those on the platter: an entry cannot describe a gap. So a multipart object whose completion was still on flash is lost whole on that disk.

Flash that goes back to a moment after the last checkpoint cannot be noticed by the disk. Nothing on the platter knows of those writes, which is the point of the design.

## The spill

The prototype emptied flash only above the low watermark, to leave room to garbage collection. But clients went on writing below it, and their bytes then reached the platter through the log,
with a seek for each commit. Two rules replace that. Flash may be emptied exactly when a client may write. And a log that has spilled skips back as soon as an extent is free, where it had stayed for
all of the up to three extents that it had taken. At 284 operations with 70% of gets cached, the disk is 99% busy and spills 6 times in 80 s. Commits then take 2 ms a second.
The review measured 195 in the prototype's overload, on real processes.

A load beyond the disk's time still ends in a spill, as nothing in the store refuses it. The backlog is for the node to shed by. It stayed at or under 57% while the disk was up to 93% busy, and reached 100% at 98%.

## Checkpoints

Only a checkpoint frees an extent of the log, and the prototype took one for each. Each costs about 50 ms of seeks. Here an extent is moved as soon as the log has left it, and a checkpoint waits until half of the spare
extents are filled, or as many as are free. At 240 with the sizes of `archive`:

| A checkpoint for | A second | The index's time | All |
|---|--:|--:|--:|
| Each extent | 0.84 | 39 | 903 |
| Every third | 0.30 | 15 | 876 |

## Objects of 32 KiB to 1 MiB

They stayed in the log's extents, so garbage collection moved 1.7 bytes for each byte put. First, without any new code, the size from which a put goes straight to small extents was lowered. At 70, with the elevator of 13063706:

| Small extents from | Moved for each byte | Time of all writes and moves | p99 of puts, ms |
|---|--:|--:|--:|
| 1 MiB, no flash | 1.39, and room ran out | 450 | 3,014 |
| 1 MiB | 1.58, and room fell | 416 | under 1 |
| 512 KiB | 0.62 | 281 | 185 |
| 341 KiB | 0.31 | 255 | 235 |
| 256 KiB | 0.14 | 257 | 245 |
| 128 KiB | 0.05 | 307 | 486 |
| 32 KiB | 0 | 413 | 10,241 |

So the best size is near a third of a MiB, and a put must not wait for it. Small extents of 16 KiB in place of 64 saved 5 ms. Now such an object goes to flash, and garbage collection moves it to a piece of its own.
With the new elevator, and a tenth of gets cached:

| Leaves flash for a piece from | Rate | Moved for each byte | Moves | All | Free extents |
|---|--:|--:|--:|--:|---|
| Never | 70 | 1.74 | 403 | 961 | 34 to 35 |
| | 85 | 1.27 | 319 | 998 | **35 to 8**, 120 spills, puts take 28 s |
| 512 KiB | 70 | 0.61 | 252 | 808 | 39 to 37 |
| | 85 | 0.63 | 303 | 954 | 37 to 39 |
| **341 KiB** | 70 | 0.29 | 221 | 781 | 40 to 42 |
| | 85 | 0.27 | 268 | 930 | 42 to 42 |

With the sizes of `archive` it changes little: 0.18 bytes moved become 0.07, and 880 ms become 876. It costs memory: the table of pieces takes about 70 bytes for each such object, which is 1 GB for a 16 TB disk that holds nothing else.

The first try gained almost nothing (1.30 bytes moved). The benchmark had filled the disk faster than flash could be emptied, so most objects had spilled into the platter's log, and stayed in such extents
whenever they were moved. A disk that is taken over starts in the same state. So victims on the platter give such objects pieces too. After that same fill, 0.58 are moved at 70, and 85 keeps its room.

**In vain:** giving those writes the elevator's class of large bodies (934 against 931), and letting 16 MiB of moves be in flight in place of 8 (876 against 884).

**Not built:** sorting by age. With even popularity an object's age says nothing about when it will die, so it cannot gain there. It needs a second output extent in the manifest.

**The roofline** at 85: 54 gets cost 637 ms. Writing the 11 MB that are put takes 59 ms at the least, and takes 293. So 100 would need gets that cost 10 ms, not 12, which only the choice among three replicas can give.

## Whether the tests can fail

Two in five runs of `cairn-sim store` have an area. They take, leave and resize it, crash meanwhile, cut the power of one drive, and wipe, unplug, swap and roll back the area. A disk that does not say
that it has gone back must have everything. One that does must have all that a checkpoint has covered, and the bytes of all that was idle for a minute.

| Edge left out | Caught by | At seed |
|---|---|--:|
| `FlashFlushBeforeUse` | Random runs | 0 |
| `FlashRecoveryBeforeWrite` | A story | 50 |
| `LabelBeforeSuperblock` | Random runs | 59 |
| `SuperblockBeforeFlash` | Random runs | 3 |
| `CoverBeforeReset`, `CoverBeforePieceReset` | Random runs | 52 |
| `CoverBeforeReplayedReset` | A story | 20 |
| `LossBeforeService` | Random runs | 0 |
| `WriteOffBeforeService` | Random runs | 3 |

The prototype's simulator could not catch the second, because it did not need it: recovery writes every unconfirmed batch again, and that flushes the flash. The edge matters once there is a label.
If its first area is only in the cache while recovery rewrites the second, one power cut can tear both.

The review had five edges. `SuperblockBeforeFlash` and `CoverBeforeReplayedReset` are new. Without the latter, an opening's first checkpoint can overwrite an extent that only records on flash have emptied.

The random runs found two bugs in the store, both of a scrub that had pinned an extent of flash, so that the area could not be left: once as it paused there, and once as its read did not count as work under way.
They also found one in their oracle, which asked the disk what it had left and was answered from a superblock that was only in the cache. They have extents of 32 KiB, so they could never have shown that
recovery gives up after 32 MiB without a batch, and would miss a skip on a 16 TB disk. That has a test with extents of 128 MiB.
