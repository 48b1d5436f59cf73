# Conditional writes of two unrelated keys make each other fail

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** With one writer for each of two keys, and flushes of 300 ms, 20 writes took 23 s and one failed.

**Cause.** All claims of a disk shared 1,024 counters. A ballot of another key in the same slot passed for a rival, and no queue keeps two keys apart.

**Fix.** A voter keeps the exact ballot of at least the last 2,048 keys (`replica/reservations.rs`). One that it forgets raises its slot, and a key that it does not know starts from its slot. So no ballot is ever understated.

**Test.** `conditional_writes_of_two_keys_do_not_make_each_other_fail`, and `a_ballot_is_exact_while_it_is_in_use_and_is_never_forgotten_downwards`.

**Cost.** A lock and a look-up for each ballot, and at most 4,096 keys in memory for each disk. Not timed.
