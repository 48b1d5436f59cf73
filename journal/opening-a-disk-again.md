# Opening a disk again

A disk whose requests fail is given up but not lost, and its node keeps trying to open it. Three things were reported about what happens then.

## Writes of the store before

**The problem.** In cluster seed 8402000150 a write of a failed store seems to have landed on what its successor had written. The first cure counted the writes in flight,
and had an opening wait for none. It had no scene, and a review found three holes in it.

| Hole | How it was known | Now |
|---|---|---|
| The count belonged to the task that looks after the disk, so an operator's `add` began again at zero. | With a fresh count for each task, the disk is opened under the write in 24 runs of 24. On a real machine the file's lock should also stand in the way. | It belongs to the path. |
| A write that never ends blocked the opening, and the operator's command with it, and nothing said why. | Both scenes of `late_writes.rs` failed in 24 runs of 24. | After 10 s the attempt fails with the reason, and another is made. |
| A count of zero says nothing about writes still to be submitted. A store that has lost part of its index refuses to close, and goes on with what it had queued. | By reading only. | Each opening fences off the stores before it, whose requests then fail. |

Flushes are waited for too, as one that is late could take the error that the next store's flush should get. That is reasoning, and was not seen.

Giving up on the write after a time was not considered: nothing can call it back. A count for each device, and not each path, would let a new drive in while a write to the old one hangs.
But the node cannot tell that two devices are different drives, and pulling a drive ends its writes.

## A disk that has left its path

**The problem.** The test of `replace` failed once, under heavy load. It deletes a failed disk's file, lifts the fault and gives the command. The guess was that the node had got there first.
A test that waits for the node's next attempt confirmed it: the deleted file was in service again, and `replace` answered "that is in service already". So the test was right, and whatever
that disk had acknowledged would have been gone at the next start.

**The choice.** A disk now rejoins only if its path still leads to it. That is asked after recovery, since an attempt that began before the file was deleted may still succeed. It is also asked after a
roll-back has been looked for, as an opening can hide the signs of one. The node keeps the device, so a lost disk can still hand over its keys. A disk that is in service is not watched for this.

## Two disks that do not open

**The report.** A bit flipped in a record and another in its echo keep a disk from opening, and with two such disks of three "the cluster does not heal".

**What was found.** I expected a deadlock: the two may not be erased until the third is unmarked, and the third, having crashed, might wait for them. There is none.

| The cluster | Simulated, 24 seeds each | On real processes |
|---|---|---|
| It formats unasked | Heals | Not run |
| It formats nothing unasked, and has two spare disks | Heals | Heals |
| It formats nothing unasked, and has no spare | Heals after `replace` | Gets fail, and it heals after `replace` |

The last row fits the report. It is what two blank disks would give as well, but the message said "rebuild the disk from its peers", which no command does. It now says to replace it.

Two ways to need no operator were weighed, and neither was built. Formatting such a disk unasked would erase, while one copy is left, a disk on which nearly every byte is intact. Cutting the log at the hole and
catching up would write over the batches after it, and leave entries that point into extents which have been used again since.
