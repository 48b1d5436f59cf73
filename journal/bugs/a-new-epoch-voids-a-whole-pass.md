# Keys never settle if each pass meets a new epoch

Kind: hang or crash. Status: fixed. Found by: a fresh seed.

**How it showed.** On `cluster` seed 533591213497812, one replica alone refused a key that had been at rest for two periods. Its disk had some hundred unsettled parts, a pass took 160 to 180 ms, and seals and floors came as often.

**Cause.** If a partition's epoch changed during a pass, all of that pass's answers were thrown away, even those from before the change.

**Fix.** Each page of keys is judged by the map of its own answer. Digests still need one epoch for the whole pass.

**Test.** `a_new_epoch_does_not_void_the_pages_that_a_pass_has_finished`.

**Cost.** One comparison of epochs for each key and peer, in the background. It was not timed.
