# An object can be neither read nor repaired if a different block rots in each copy

Kind: lost data. Status: fixed.

**How it showed.** One bit was flipped in each copy, in three different blocks of one window. Gets gave 500 or broke off, and a scrub mended nothing, though each block was intact on two disks.

**Cause.** Gets and copies wanted a whole window, and the metadata, from one member.

**Fix.** Once a body has met damage and no member gives the window whole, `body.rs` reads it block by block from all members, and the metadata by itself. Gets, repairs, rounds and claims all read through it.
A get does so for its first window too, before it answers. A stream keeps its lease at a damaged member, so that it still has every block if the key is overwritten.

**Test.** `crates/cluster/src/tests/damage.rs`.

**Cost.** Nothing while some member has the window. Otherwise a call for each block, and a get of an object that is truly lost takes a few more calls to fail (reasoned).

## A disk that had left erased the missing block

**How it showed.** Staged, when the oracle began to [check damaged entries](oracle-excuses.md#what-is-erased-beside-damage). One block has rotted on every member that is left, and another on a former member or a lost disk.
That disk found that it had no whole copy to give, and erased the only good copy of the block.

**Fix.** If a member lists the same version as damaged, a hand-over fills the gaps in its own copy from the members, and gives the whole. It gives up only when every member has said that it lacks the block too.

**Test.** The two tests in `crates/sim/tests/cluster/handing_over.rs` that have `mends` in their names.

**Cost.** Such a hand-over waits for a member that is silent and not yet given up. Two disks that have both left do not pool their blocks.
