# The oracle misses a put under its first birth

Kind: the oracle's. Status: fixed. Found by: `cluster` seed 407248021894102, at commit bd64575e.

**The run.** A put was sent again, and only one disk took it under its new birth. The other two came to hold it under its first, and it was read. A claim of a later epoch followed.
That one disk was then restored. It took its own birth for a failed put, dropped it, and copied theirs. The oracle said that the members lacked it, since their version sorts lower by its birth.

**A first fix hid too much.** It let any birth of a put stand in for any other. But [the first may look failed](a-put-that-was-sent-again-looks-failed.md), and be dropped in its turn.
So the last copy of an acknowledged birth could be destroyed unnoticed. A planted fault showed that on every seed.

**Fix.** An earlier birth stands in only for one that never reached two members, and must be intact (`was_needless_birth`).

**Tests.** `a_birth_that_reached_one_disk_may_be_dropped_if_the_members_have_the_put_under_another`, `but_to_drop_the_last_copy_of_a_birth_that_was_acknowledged_is_caught`
