# An object can be neither read nor repaired if a different block rots in each copy

Kind: lost data. Status: fixed.

**How it showed.** One bit was flipped in each copy, in three different blocks of one window. Gets gave 500 or broke off, and a scrub mended nothing, though each block was intact on two disks.

**Cause.** Gets and copies wanted a whole window, and the metadata, from one member.

**Fix.** Once a body has met damage and no member gives the window whole, `body.rs` reads it block by block from all members, and the metadata by itself. Gets, repairs, rounds and claims all read through it.
A get does so for its first window too, before it answers. A stream keeps its lease at a damaged member, so that it still has every block if the key is overwritten.

**Test.** `crates/cluster/src/tests/damage.rs`.

**Cost.** Nothing while some member has the window. Otherwise a call for each block, and a get of an object that is truly lost takes a few more calls to fail (reasoned).
Only members are asked: the intact blocks of a damaged copy on a *former* member are not used.
