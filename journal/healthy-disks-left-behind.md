# Why healthy hard disks were recorded as behind

Under load on the `hdd` profile, with no fault at all, disks were recorded as behind a few times a minute. Each record costs a round,
and while it stands that disk cannot be promoted if the other two are lost.

We had blamed the time that a streamed put gives its slowest member, and had already made it longer once. This time we printed every
member that a stream left, with the time that it had been given. Of the last sixty or so in an overloaded run, **all but two had been given no time at
all**, and some were left a third of a millisecond after the put began.

The rule was that a disk which is on record as behind is not waited for, so that a dead one costs nothing. But one of three members
always lags a little. So once a healthy disk had a record, nearly every stream left it. Its round then began a new epoch, in which the
record no longer counted; the streams that had just left it committed without it, and it was recorded again. One slow window started a
loop that only a lull in large puts could end.

Now a record alone is no reason. A stream leaves a member at once only if it is also silent, or was too slow within the last half
second, and one put in each half second waits for it to find out. The first wait also grows with what windows usually take on the other
two members, which is a millisecond on flash and over a hundred on a busy hard disk.

| 12 disks, 200 ops/s each for 25 s, which was overload then | Members left | Writes that waited for a record |
|---|--:|--:|
| Before | 210 | 41 |
| After | 38 | 18 |

What remained there was real: disks that were seconds behind with their reads. At 142 there were none, on two seeds.

## Two things found on the way

**The store's random campaign never ran the elevator.** Only one test of 1,000 fixed seeds did, on a disk that completed requests in
the order given. Half of all seeds do now, with requests overtaking each other, and with quick spells in which the store changes its
mind about the disk. The choice is drawn last, so old seeds keep their operations, and those that once failed run both ways. 20,000
fresh seeds had 65,029 crashes in that mode, and no violation.

A later campaign did find a put refused for lack of room, on a disk that was 60% full and did not seek. Four extents were about to
be reset, and waited only for a read that kept failing. The check for a stall ignored reads, and so concluded that nothing was coming.

**A rebuild could fill a disk to the brim.** The change above moved the dice of the test that rebuilds without room, and a put was
refused. Over 24 seeds it failed four times, so it had been passing by luck. A joining disk stops 4% short of full, but asked so
for each of 64 copies at once, before any of them had taken its room. Counting those under way left two failures in 40 seeds;
cancelling the moves that turn out not to fit left none in 100.
