# Room on a full disk

**Problem.** Two targets were missed on disks that are 85% full. Objects of 4 to 32 KiB cost 5 bytes of writing for each byte put, where 4.5 was
wanted. And on flash the slowest puts took 150 ms. The two pull against each other: free extents absorb bursts, but what is free is not garbage, so
every victim is fuller.

## Where the bytes go

`store-bench amplification` now splits the figure. On a simulated flash disk of 4 GiB, with 1,023 extents and uniform overwrites, it was
**5.01: 1.06 to the log, 3.81 moved and 0.14 for the index.** So writing the index twice hardly matters. What matters is room: the index held
1.0% of the disk and 2.3% was free, and one more free extent costs about 0.04. Half of the free room was kept for a merge of the whole index.

| Step | Uniform | Skewed | Free |
|---|--:|--:|--:|
| Before | 5.01 | | 2.3% |
| The merge's room is lent; a survivors' extent is topped up with whichever chunks fit | 4.61 | | 1.3% |
| Surveys of an eighth of the disk, overlapped; a cushion after any wait at all | 4.64 | 2.58 | 1.4% |
| The cushion only after a wait of 10 ms | 4.60 | | 1.3% |
| Cost and benefit with the square root of age | 4.56 | 2.54 | 1.3% |
| The same with 25 ms, and measured for longer (63b2e15) | 4.58 | 2.53 | 1.2% |
| The last extent of the merge's room is never lent (0c994ab) | **4.61** | **2.56** | 1.3% |
| The same on 8,000 MiB, which has 1,999 extents | **4.43** | | 0.9% |

The uniform runs were aged by one or two turnovers and measured over one or two, and they differ by 0.04 or so for that reason alone.

**So 4.5 is met with 2,000 extents and missed with 1,000.** I had expected just under 4.5 there. What I had underrated is the log's own 0.06. Each put brings
4.4 index records, most of them for moves, and each is echoed. They are garbage from birth, thinly spread among new objects, and freeing a byte of
garbage costs over four bytes of writing whatever it was. By a simple model of the steady state that is about 0.4 of the total. A shorter record for a move would
win most of it back, but replay would then have to read the index. Leaving moves out of the echo would let one bad sector cost a disk. The other way
is two fewer free extents, which are the ones that small puts live on in a burst. I did none of these.

**A hard disk of 4 GiB misses both**, with 4.73 and 4.21 (at 63b2e15 and 169f497). The benchmark's simulated disk had no clock until now, so the store had always taken it for flash. A
hard disk works towards a reserve for peaks in whatever time its clients leave, and at that size the reserve is most of its spare room: 6.4% was free in the skewed run.
At 16 TB it is an eighth of the spare room; I have not measured that. When the reserve runs low it turns greedy, which gave 4.17 under skew with 2.8% free. That
now ends if the shortage outlasts any peak. The figure did not improve, as the disk spent the gain on a larger reserve.

## Lending the merge's room

The room cannot simply be given up. A move adds an entry to the index, only a merge takes the old one out, and moving tiny objects takes more room than it
frees. A disk that is short of room for its merge could then never get it. So room is lent only while the garbage would pay for moving every entry once, and
while it is out, extents that would not pay for their moves are passed over. In the test of that, 61 of 4,000 tiny objects move, and without the rule all do. If writers
stall all the same, lending stops until the room is back.

I also thought of merging in stages by key range, freeing the old runs along the way. That changes what a manifest can name, and by my arithmetic would have
saved only five of the eleven extents.

**What went wrong.** The first version wedged 5 of 200 simulated disks that are kept full of tiny objects through crashes, where the old code wedged none. Nothing
was lent in the three that I traced. The old code had stalled 2,762 times in those runs, and a stall merges everything, which I think hid two older faults. Small
merges could take the room of a large one that was running, which was then abandoned and not tried again without *more* room. And a merge that was one extent short of
its generous estimate was never tried, so that moves borrowed its room and made things worse. Now each merge leaves the others their room, a failure counts only the room that
the merge really had, and a stalled disk tries the merge first. After that 420 seeds with tiny objects passed; before, one in ten had failed.

That was not the end of it. Fresh seeds then found one more (54026419764314), in which moves were written while a merge had its room and could not be recorded after it
was abandoned. Such moves may now take the last extent. Lending could lead to the same corner, although none of 58,000 seeds did, so the last extent is no longer lent. That costs 0.03.

## Why puts waited

I had each node count what its reclamation was doing, and why small puts were waiting, under 256 clients.

- **With `thumbnails`, it was surveying for half of the time**, a quarter of a second at a stretch, and freed nothing meanwhile. The next survey now runs while
  the worse half of the last is swept, keeps what it has in common with that, and covers twice as much. The time spent only surveying fell to nothing.
- **With `archive`, long bodies took the last free extents**, and small puts then waited for 0.8 of every second. Long bodies now wait first, as they already did on hard disks.
- **After a large merge everybody stood still** until a stall brought on the checkpoint that frees the old runs: 25 stalls in 37 merges. It is now asked for at once.
- **A checkpoint's room was counted twice** while it was being written, which raised the floor by up to five extents.

These are from three nodes with one disk each, in memory, of 2 GiB in 1,023 extents, 85% full. The loop is open, the runs took 4 s, and the machine was shared and at a load of
over 100. The times are p99 in ms. The old code is 936fd8a, and the new is f93ad24, which has other changes too.

| | Old: first byte | small put | New: first byte | small put |
|---|--:|--:|--:|--:|
| `thumbnails` at 16,000 a second, after 9 s | 44 | **183** | 15 | 27 |
| At 11,000, after 4 s | 57 | **233** | 20 | 79 |
| At 11,000, after 10 s, when the machine was less busy | 12 | 20 | 12 | 21 |
| `archive` at 8,000, seed 1 | 2,146 | **2,228**, and 4,034 refused | 47 | 65 |
| Seed 2 | 78 | **122** | 232 | **291**, and 348 refused |
| Seed 3 | 18 | 41 | 19 | 31 |

So `thumbnails` is mended, as far as three pairs can show. `archive` is better in two pairs and worse in one, in which gets were slow as well; that needs a quiet machine.

In a closed loop `archive` did 11,186 operations a second before and 9,907 after, once each. In most of its runs, old and new, a few puts were refused as full; on so small
a disk the luck of its sizes is enough. What binds now is that a disk reads one stretch of 2 MiB at a time for reclamation, and verifies and copies it under the store's lock. Two
in flight is what I would try next.
