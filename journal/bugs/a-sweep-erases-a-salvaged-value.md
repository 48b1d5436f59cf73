# A sweep erases a salvaged value on the word of a copy that has rotted

Kind: lost data. Status: fixed. Found by: the simulator's test of a related bug.

**How it showed.** In the scene of [a related bug](an-older-value-goes-before-the-newer-is-read.md), on 4 seeds of 24. Every copy of a put had rotted, and the value before it was salvaged. One member had not yet met its rot, and its sweep deleted the salvaged value on all three.

**Cause.** `review_salvage` took a later version that the index did not mark as damaged for a good one.

**Fix.** The sweep reads that copy first. A read that fails marks the copy.

**Test.** The second half of `a_disk_that_has_left_keeps_the_value_before_a_put_that_has_rotted_unnoticed`, in `crates/sim/tests/cluster/handing_over.rs`.

**Cost.** One read of an object before its salvaged value is deleted.

## The delete hid values that were salvaged later

**How it showed.** In `cluster` seed 211027489755115, a sweep decided at 2.5 s and its delete stalled until 6.2 s. Meanwhile the object had rotted and another value had been salvaged, which the delete then erased.
Staged, it needs no stall: the tombstone hides that value just as well if it comes first.

**Cause.** The delete took a new version, like a client's. But a salvaged value keeps the version that it was put with, so the tombstone sorted above every value that the key had had until then.

**Fix.** The tombstone sorts directly above the value that was reviewed, and below the one that made it needless (`Coordinator::erase_version`). When it arrives no longer matters.

The other deletes of a sweep were read for the same fault. The key of a scrap, of tags, of an upload and of its parts names one write or one upload, so no later value is kept under it. The keys of a removed bucket are forgotten by version, and claims are settled by their own protocol.

**Test.** `a_sweep_deletes_only_the_salvaged_value_that_it_has_reviewed`, in `crates/sim/tests/cluster/salvage.rs`, with and without the stall.

**Cost.** If the key's value is a conditional write on the salvaged one, and no epoch has begun since that was born, no version lies between them. The salvaged value then stays until the next epoch. No format or message has changed.

## Scraps went in the same way

**How it showed.** Staged. A lost disk had left its blocks of a value as scraps. A later put rotted unnoticed, and a sweep deleted the scraps. The disk with the other blocks then had nothing to salvage.

**Cause and fix.** As above: `is_needless_scrap` believed the index, and now reads the later value first.

**Test.** `a_sweep_keeps_the_scraps_of_the_value_before_a_put_that_has_rotted_unnoticed`, in `salvage.rs`.

**Cost.** One read of an object on each member, before the scraps of an earlier value are deleted.

## A hand-over dropped a salvaged value that the members lacked

**How it showed.** Staged, in an attack on `erase_version`. One disk had salvaged a value and could not spread it. It was declared lost, and was found redundant though it had given the value to nobody.

**Cause and fix.** A sweep's tombstone above an earlier salvaged value may have a step, and is born late. It passed for a conditional write that had found the value absent. That rule no longer applies to salvaged values.

**Test.** `the_tombstone_of_one_salvaged_value_does_not_keep_the_next_from_being_handed_over`, in `salvage.rs`. It fails on all 24 seeds without the fix.

Below the floor it was dropped too, as if it had been deleted. It is now handed over while its key is still lost (`a_salvaged_value_that_the_members_lack_is_handed_over_below_the_floor`).
The cost is that a get which takes a possibly stale answer may be given a value that was deleted before the lost put, as it may when such a disk has that value under the key itself.

## One disk's word was enough

**How it showed.** Staged, from a reading of the code. A put or a delete of a lost key failed, and reached one member. That member's sweep deleted the salvaged value on all three. It was then destroyed, and nothing was left of the key.

**Cause and fix.** `review_salvage` went by its own disk's entry. It now also reads the key from a quorum, which shows only what two members have flushed.

**Test.** `a_sweep_keeps_a_salvaged_value_if_only_one_disk_has_the_write_that_replaces_it`, in `salvage.rs`. It fails on all 24 seeds without the fix.

**Cost.** One read of a quorum before a salvaged value is deleted.
