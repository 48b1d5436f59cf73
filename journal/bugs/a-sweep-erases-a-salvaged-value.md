# A sweep erases a salvaged value on the word of a copy that has rotted

Kind: lost data. Status: partly fixed. Found by: the simulator's test of a related bug.

**How it showed.** In the scene of [a related bug](an-older-value-goes-before-the-newer-is-read.md), on 4 seeds of 24. Every copy of a put had rotted, and the value before it was salvaged. One member had not yet met its rot, and its sweep deleted the salvaged value on all three.

**Cause.** `review_salvage` took a later version that the index did not mark as damaged for a good one.

**Fix.** The sweep reads that copy first. A read that fails marks the copy.

**Test.** The second half of `a_disk_that_has_left_keeps_the_value_before_a_put_that_has_rotted_unnoticed`, in `crates/sim/tests/cluster/handing_over.rs`.

**Cost.** One read of an object before its salvaged value is deleted.

## What is left

No fix has been tried for either.

- **The delete is not tied to what the sweep saw.** In `cluster` seed 211027489755115, a sweep decided at 2.5 s and its delete stalled until 6.2 s. Meanwhile the object had rotted and another value had been salvaged, which the delete then erased.
  The test is `known_issue_a_sweep_that_stalls_deletes_a_value_that_was_salvaged_meanwhile`. It replays that seed, and should become a scene. The likely fix is to give up a delete that has to be tried again, and to review the value anew.
- By reading: `is_needless_scrap` deletes the scraps of an older value without reading the newer copy.
