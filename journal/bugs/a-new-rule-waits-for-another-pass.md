# A new lifecycle rule waits for another bucket's whole pass

Kind: broken promise. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A rule was set during another bucket's pass over 30,000 markers, with a day of 96 s. Nothing had expired after 40 s. With no other pass it took 0.6 s.

**Cause.** A disk ran whole passes one after another, by the map that it had at the start.

**Fix.** Passes take turns (`lifecycle/passes.rs`), and a busy disk still looks for new rules. A pass that falls due gets a first turn of one batch between two batches of another, the latest first. After that it queues for turns of 16,384 versions.

To give every pass one batch in turn was not built. Each would either keep its 16,384 proposals in memory, or gather too few to share a partition's flushes.

**Where else it was sought.** Rules with tags have a job of their own, which runs the same code.

**Test.** `a_rule_that_is_set_during_another_buckets_pass_does_not_wait_for_it`, and `passes_that_take_turns_miss_no_version`.

**Cost.** The first batch of a pass is spread over more partitions, and each turn reads up to two pages of the index again. A busy disk reads the clocks 200 times a day. None of it was timed.
