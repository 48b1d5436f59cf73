# The checker of versions gives up on many failed deletes

Kind: a test that fails wrongly. Status: fixed. Found by: seed 118 of the random lifecycle runs, once they took 160 seeds again.

**How it showed.** One name's history was "too tangled to be checked".

**Cause.** A suspension of versioning had failed, so each of a dozen failed deletes might have left a null marker. The search tried them all, though a later read found no null version, and no request could have deleted one.

**Fix.** The search adds no null version that an answer rules out in that way. That only leaves out impossible orders. Its limit of 300,000 states stays.

**Where else it was sought.** Only the null version can be added over and over. Any other id is used once.

**Test.** `random_runs_expire_all_that_is_due_and_nothing_else`, which failed without it.

**Cost.** None to the product. The part of that history which the failure printed took 17,178 states, and now takes 15.
