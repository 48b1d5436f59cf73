# The store's oracle forgets a batch that an opening has written

Found by CI, in `store` seed 400581591919647 at 1065c91b: "581 batches were durable". **Fixed, in the oracle.** The store was right.

**The run.** The store sent batch 581, an empty one, in the very step in which it opened. The disk flipped a bit of its frame as it wrote it, and the power failed before any other batch.
The next opening reported 580 and an uncertain tail, as it must.

**Cause.** The oracle emptied its list of batches once an opening had ended, so it saw no batch where the bit had flipped. That list is older than the log on flash, with which a store writes a batch at once.

**Fix.** An opening drops only the batches of earlier processes. The list also tells two batches of one number apart now, so a hit on the second no longer excuses the loss of the first.

**The replay.** `--seed` shrank every failure of `store` before it printed the verdict: 20,000 tries, or half an hour for this seed. It now shrinks only with `--shrink`.

**Tests.** `an_opening_forgets_the_batches_of_earlier_processes_and_keeps_its_own`, and the seed in `a_batch_that_an_opening_has_written_may_rot`.
