# `admin keys` leaves out a key that still works

Kind: wrong answer. Status: fixed. Found by: a tester of [revocations](a-lost-right-works-through-a-node-with-an-old-map.md).

**How it showed.** With most nodes cut off, `revoke-key` failed. `admin keys` then lacked the key, which those nodes still honoured.

**Cause.** It printed the asked node's map, which may be behind the registry or ahead of what is in force.

**Fix.** From feature level 3 on it asks `/v1/keys`, which takes the current map and waits for the barrier that a revocation waits for. Otherwise it fails, and says why.

**Where else it was sought.** The console's list makes the same check, and says when it may be wrong. `status --json` keeps the node's own view, as it must answer in an outage.

**Test.** `no_list_of_keys_leaves_out_one_that_may_still_work`, in `crates/cairn/tests/operation/true_words.rs`.

**Cost.** A node's first list after a fence calls every disk, if any right was ever taken away, and fails while a partition has no quorum.
