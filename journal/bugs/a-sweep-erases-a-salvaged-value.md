# A sweep erases a salvaged value on the word of a copy that has rotted

Kind: lost data. Status: fixed.

**How it showed.** In the scene of [a related bug](an-older-value-goes-before-the-newer-is-read.md), on 4 seeds of 24. Every copy of a put had rotted, and the value before it was salvaged. One member had not yet met its rot, and its sweep deleted the salvaged value on all three.

**Cause.** `review_salvage` took a later version that the index did not mark as damaged for a good one.

**Fix.** The sweep reads that copy first, as it does before it deletes a scrap. A read that fails marks the copy.

**Test.** The second half of `a_disk_that_has_left_keeps_the_value_before_a_put_that_has_rotted_unnoticed`, in `crates/sim/tests/cluster/handing_over.rs`.

**Cost.** One read of an object before its salvaged value is deleted.
