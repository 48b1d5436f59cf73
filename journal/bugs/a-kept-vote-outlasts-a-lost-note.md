# With `--never-restored`, a disk keeps its vote though its last put and that put's note are gone

Kind: wrong answer. Status: partly fixed. Found by: a tester of [the kept vote](a-crashed-survivor-that-is-never-restored.md).

**How it showed.** After a put, all three nodes were killed. On one, the put rotted, and `state_dir` lost its last flush. That node was started alone, and served the value before, in 6 of 6 runs.

**Cause.** A last batch that fails its checksums and was never noted is taken for a torn write. The disk then had every flush that its notes knew of.

**Fix.** The store says whether its log ended in remains of a batch. Such a disk does not keep its vote, as a lost note looks the same.

**Test.** `a_survivor_that_is_never_restored_denies_no_put_that_rots_when_its_note_is_lost`.

**Cost.** A disk whose last write really was torn waits for a peer, as it does without `--never-restored`. No request's path has changed.

## What is left

The put may leave no remains: the drive loses that flush too, the start of the batch rots, or the node crashes again between dropping the batch and recording its opening.

**Why the first cannot be fixed.** In one run the machine loses power just before the put. In the other the put is acknowledged, and both the drive and `state_dir` lose their last flush. Its peers are away in both, and it has not reported since.
Every byte in reach is the same, and the setting promises that the first run serves. `known_issue_a_survivor_that_is_never_restored_denies_a_put_that_vanishes_with_its_note` shows it.

To write each note to both files was weighed and not built: it doubles the flushes of every put, and a device that loses one flush may lose two.
