# With `--never-restored`, a disk keeps its vote though its last put and that put's note are gone

Kind: wrong answer. Status: fixed. Found by: a tester of [the kept vote](a-crashed-survivor-that-is-never-restored.md).

**How it showed.** After a put, all three nodes were killed. On one, the put rotted, and `state_dir` lost its last flush. That node was started alone, and served the value before, in 6 of 6 runs.

**Cause.** A last batch that fails its checksums and was never noted is taken for a torn write. The disk then had every flush that its notes knew of.

**The first fix.** The store says whether its log ended in remains of a batch. Such a disk does not keep its vote, as a lost note looks the same.

**Test.** `a_survivor_that_is_never_restored_denies_no_put_that_rots_when_its_note_is_lost`.

**Cost.** A disk whose last write really was torn waits for a peer, as it does without `--never-restored`. No request's path has changed.

## What that left

The put may leave no remains: the drive loses that flush too, the start of the batch rots, or the node crashes again between dropping the batch and recording its opening.

In one run the machine loses power just before the put. In the other the put is acknowledged, and both the drive and `state_dir` lose their last flush. Its peers are away in both, and it has not reported since.
Every byte in reach is the same. That was taken for a proof that it cannot be fixed, but it shows only that the first run cannot serve.

To write each note to both files was weighed and not built: it doubles the flushes of every put, and a device that loses one flush may lose two.

## The fix

Both runs give an error: no disk keeps its vote after a crash. The kept vote had never been released, and is gone with all that it needed: the store's word on a dropped batch, the epoch since which the notes are whole,
and the oracle's excuse `FalseWord`, so the oracle is stricter. The test is `a_survivor_that_is_never_restored_denies_no_put_that_vanishes_with_its_note`, which was an expected failure.

The cost is [the outage that the kept vote had mended](a-crashed-survivor-that-is-never-restored.md).
