# An object can be neither read nor repaired if a different block rots in each copy

Kind: lost data. Status: partly fixed.

**How it showed.** One bit was flipped in each copy, in three different blocks of one window. Gets gave 500 or broke off, and a scrub mended nothing, though each block was intact on two disks.

**Cause.** Gets and copies wanted a whole window, and the metadata, from one member.

**Fix.** Once a body has met damage and no member gives the window whole, `body.rs` reads it block by block from all members, and the metadata by itself. Gets, repairs, rounds and claims all read through it.
A get does so for its first window too, before it answers. A stream keeps its lease at a damaged member, so that it still has every block if the key is overwritten.

**Test.** `crates/cluster/src/tests/damage.rs`.

**Cost.** Nothing while some member has the window. Otherwise a call for each block, and a get of an object that is truly lost takes a few more calls to fail (reasoned).

## A disk that had left erased the missing block

**How it showed.** Staged, when the oracle began to [check damaged entries](oracle-excuses.md#what-is-erased-beside-damage). One block has rotted on every member that is left, and another on a former member or a lost disk.
That disk found that it had no whole copy to give, and erased the only good copy of the block.

**Fix.** A hand-over fills each gap in its own copy from any other disk that may have the key, and gives the members the whole (`gaps.rs`). It gives up only when all of them have said that they lack some piece too.
Pieces must agree in version, size and attributes, and travel with a checksum. One block is held at a time.

Attacked: the first fix asked only the members, and passed over one that was given up. So a disk still erased its blocks if the rest was on a second former member, on a lost disk, or on a member that was away.
All of those are now asked. The map forgets a lost disk, so as a last resort every node is asked, and such a disk answers during its own passes.

**Test.** The tests in `crates/sim/tests/cluster/handing_over.rs` that have `mends` or `pool` in their names, and `the_wait_for_a_block_ends_…`.

**Cost.** One more question between nodes. Giving up an object takes two calls to every node, and a second if one is silent (reasoned). A disk with a rotten copy that nobody at hand can complete waits for every absent disk that has had the partition, even one that is given up, and its log names that disk.
Meanwhile it keeps its keys of that partition, and does not hand over the later ones. So it cannot be removed, and `accept-survivors` may wait for it. That ends when the absent disk returns or is declared lost, or the key is deleted or put again.

## What is left

A lost disk whose node does not answer is not waited for, as nothing waits for those. If it has the only good copy of a block, the disk that hands over erases its own blocks,
and the object stays damaged when the lost disk is back. Staged, on 24 seeds of 24: `known_issue_a_disk_erases_its_blocks_while_a_lost_disk_that_has_the_rest_is_away`. No fix has been tried.

Nor are copies pooled that differ in the epoch in which a conditional write was finished,
or those of a write that no member lists while there is no doubt, which counts as a put that failed. These two were read in the code, and not staged.

Second reading: the pooling in a hand-over held, by reading only. It does not cover a copy that is given as salvage beside a newer loss, as disputed below the floor, or through a claim (`Gaps::Fail`).
