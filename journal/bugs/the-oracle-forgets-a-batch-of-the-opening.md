# The store's oracle forgets a batch that an opening has written

Found by CI, in `store` seed 400581591919647 at 1065c91b: "581 batches were durable". **Fixed, in the oracle.** The store was right.

**The run.** The store sent batch 581, an empty one, in the very step in which it opened. The disk flipped a bit of its frame as it wrote it, and the power failed before any other batch.
The next opening reported 580 and an uncertain tail, as it must.

**Cause.** The oracle emptied its list of batches once an opening had ended, so it saw no batch where the bit had flipped. That list is older than the log on flash, with which a store writes a batch at once.

**Fix.** An opening drops only the batches of earlier processes. The list also tells two batches of one number apart now, so a hit on the second no longer excuses the loss of the first.

**The replay.** `--seed` shrank every failure of `store` before it printed the verdict: 20,000 tries, or half an hour for this seed. It now shrinks only with `--shrink`.

**Tests.** `an_opening_forgets_the_batches_of_earlier_processes_and_keeps_its_own`, and the seed in `a_batch_that_an_opening_has_written_may_rot`.

## Its neighbours

A generator that was not kept drew short scenarios with flash in nine of ten, many crashes, crashes in recovery, rot and roll-backs. [The journal of seeds](../hunting-seeds.md) has its counts.

**One more hole, fixed.** No label of the flash area was left, and one of their sectors could not be read. The store rightly refused to open, as a failed read does not show that an area is blank.
The oracle now allows that error if it can itself read none of the four labels, and both at one end were hit. The test is `hits_on_labels_excuse_nothing_while_one_is_left`.

**One by reading, left.** An opening that is cut off in its very last step may have sent a batch, and reports no count. If that lands after a lost tail, the oracle would want one batch too many.
Runs that were aimed at that step reached it with a loss 11 times in 10,862, and none failed. A node is safe there: a store that opens below its noted count waits for its node.
