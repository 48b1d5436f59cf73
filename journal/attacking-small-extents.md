# Attacking small extents

An independent check of [bodies outside the log](bodies-in-small-extents.md), the band and [the elevator](an-elevator-with-deadlines.md). It found no loss and no wrong answer. It traced and fixed a refusal of promised room.

## Copies took the room of their own records

Seed 678 of the store's simulator had failed at abc33418, and then passed only because its run changed. The fault was still there: 1 of 6,272 fresh seeds met it, 308528940485125.

At the stall, a third of nearly every extent was garbage, and one extent was free. Three or four were filled with copies that nothing pointed at yet.
Garbage collection keeps several moves in flight. On a hard disk each is twice as long, and since the new elevator also when room is short. With extents of up to 4 MiB, one move can then fill an extent, but the reserve allows one extent for all of them.
So the moves could not be recorded, and freed nothing, until the waiting puts were refused.

Now a hard disk that is down to the reserve for records takes a new extent for copies only when the earlier ones are recorded. Flash, and any disk with more room, behave as before. The cost on such a full disk was not timed.
Two other ways were not built. A larger reserve would cost every disk capacity. Short moves when room is short would cost seeks just when collection must keep up.

**Leaving flash out was a wrong guess.** CI's fresh seeds met the same stall on a disk that was taken for flash: seed 555553337731835, one in about 136,000. Nine short moves were in flight, and had filled three extents. The rule now holds on every disk.

Both seeds fail without the change, and have no stall with it. `slow_copies_on_a_full_hard_disk_leave_room_for_their_records` holds the copies back, and needs no seed. Without the change it sees 3 free extents, under a watermark of 7.
3,800 runs that were picked for large bodies, and put on hard disks, pass with the change. That says little about this fault, as 2,000 such runs also pass without it.

## Real processes

`cairn dev --faults --set storage.rotational=true`, with three nodes of one disk, of 256 MiB to 1 GiB, in memory. Extents were 1, 8 or 16 MiB. The client kept every value that each key could have, and compared every byte read.
The metrics showed holes in every run, and up to 294 split extents. These runs were made before the fix, and one of each kind before pieces could fill an extent.

| Runs | What was done | What was seen |
|--:|---|---|
| 4 | Puts of up to 40 MiB, multipart, cut and aborted uploads, copies, tags, versions, and slow ranged gets of objects that were deleted and replaced meanwhile. 72 SIGKILLs, 26 of them of all nodes, and 30 more within 0.6 s of a start. `rotational` was off in about one start of five. One run had `--disk-profile hdd` | Nothing lost or wrong in 23 GiB written. Room that killed uploads held came back |
| 3 | Filled to 507 seven times, by turns with large and small objects, with deletes and a SIGKILL of all in between | Each fill reached the same level, within 2% |
| 3 | Flipped bits in the pieces of two disks, and then the third disk was wiped under load | Every get was right. In the run that waited for the scrub, `check-disk` found 6 damaged objects on each disk, and none after 6 repairs on each |

One more run of each of the first two kinds passed after the fix. `check-disk` passed on every disk at the end of every run. No node ended by itself. The survey of so small an index is short, and no kill is known to have hit it; the simulator aims at it.

## What was read

- **The barrier at a change of epoch holds.** A commit is submitted inside the fence, and keeps its ticket while it waits for room or for its body. `drain` uses the full `flush`, which waits for every earlier ticket.
- `flush_accepted` serves only the cache, whose entries carry their version, and dates that are in the log already.
- Links count their pieces in `update`, as every change does. A plug only puts off the log's commit. A get shares no read that a write has landed in.
- Taking a hard disk for flash changes only where new bodies go, and the order of requests.
- The store's oracle is as strict as before. Eight regression seeds and one test went with `Config::barriers`; all concerned the oracle's handling of that mode.
