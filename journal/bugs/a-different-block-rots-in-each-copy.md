# An object can be neither read nor repaired if a different block rots in each copy

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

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
Those that are not lost are now asked. For a lost one, see below.

**Test.** The tests in `crates/sim/tests/cluster/handing_over.rs` that have `mends` or `pool` in their names, and `the_wait_for_a_block_ends_…`.

**Cost.** One more question between nodes. A disk with a rotten copy that nobody at hand can complete waits for every absent disk that has had the partition, even one that is given up, and its log names that disk.
Meanwhile it keeps its keys of that partition, and does not hand over the later ones. So it cannot be removed, and `accept-survivors` may wait for it. That ends when the absent disk returns or is declared lost, or the key is deleted or put again.

## The blocks were erased if the rest could not be had at that moment

**How it showed.** Staged. Each block was intact on some disk throughout, and the object was lost all the same if:

- the rest was on a lost disk whose node was away;
- the copies differed in the epoch in which a conditional write was finished. Even a whole copy was then only salvaged;
- no member listed the write, or it was given as salvage or as disputed. Those gifts filled no gaps;
- a member's fault passed after the hand-over;
- a member copied the record of the loss over its own blocks of the same write.

**Cause.** A disk could give only a whole copy. So it had to meet every other holder at once, or wait for ever, or erase.

**Fix.** One rule: a damaged copy of an object goes only once its intact pieces are with the members. Each piece that a member lacks is left there as a *scrap*, under a key of its own (`pieces.rs`).
Hand-overs, repairs and gets fill gaps from scraps, so whichever disk comes last completes the object. Every gift fills its gaps, and copies of one write are pooled whatever their `born`.
The sweep deletes a scrap when its object is whole or has been replaced. One of a write that no member lists goes when the floor has passed it. Asking every node about its lost disks is no longer needed, and is gone.

Two other ways were weighed. To keep the copy where it is fails for a disk that is to be formatted or taken out. To write it over a member's copy would destroy blocks whose fault may pass.

**Test.** In `handing_over.rs`: `a_disk_loses_none_of_its_blocks_…`, and the tests from `lost_disks_that_are_never_there_together_…` on. For a disputed gift, `Survivor::Both` in `forgotten_floors.rs`.
The oracle counts intact scraps when it asks whether copies make a whole.

**Cost.** A new kind of key, and a changed question between nodes. Up to one more copy of a damaged object on each member, for as long as it is damaged; a hand-over waits for that room as for any gift.
The scraps of a put that failed and rotted stay until the key is written or the floor rises. A get or a repair that finds no copy makes one more call to each member.

Attacked: three holes, all mended. The tests are in `handing_over.rs`, and the last in `pieces.rs`.

- A part of an open upload left no scraps, and lost disks were no longer asked. So two lost disks with a gap each erased an acknowledged part. Parts now have scraps, under a kind of key of their own (`lost_disks_pool_the_blocks_of_a_part_…`).
- For a write that at most one member lists, only the answer of the last member counted. So one full member could block the hand-over, and one member with the pieces was enough to erase the copy. It now takes any two (`a_damaged_failed_put_goes_once_two_members_…`).
- Two conditional writes on one value could leave scraps with the same key and version, and other bytes. A repair could then have mixed them. The key now depends on the attributes too. Only the keys were compared; the mixing was not staged.

Scraps also let a copy get round [a withheld put](a-put-is-shown-and-then-made-void.md#another-disk-had-the-put-too).
They outlived rot, a destroyed member and a split, and went with a put, a delete and their bucket (`scraps_outlive_…`, `scraps_go_when_…`).
By reading: no listing or export shows them, and one block is held at a time.

Attacked again: a value that was already kept as salvage, and then rotted in every copy, left no scraps. Two lost disks with a gap each erased it.
Its pieces are now kept among the scraps of its object, which stay while that is damaged. So it takes no new kind of key, and costs the same room (`lost_disks_pool_the_blocks_of_a_value_that_rots_as_salvage_…`).
The oracle counts those scraps, but still lets any damaged salvage be erased: only that scene checks it.

A full member cannot keep its blocks as scraps, so it does not copy the loss until it has room (`a_full_member_keeps_its_blocks_…`). Scraps did not bring that wait: a round asks for room for the whole object before it tries any copy.
It is the wait of [any disk that is too full to catch up](too-full-to-catch-up.md).

## The record of a loss overwrote blocks of the value before it

**How it showed.** Staged, in two ways. Each block of the earlier value was intact on some member, and nothing could be salvaged.

- A member knew that value to be damaged when it copied the loss of a later put, so it set nothing aside.
- The members' salvaged copies differed in `born`, and were taken for different values.

**Fix.** The member keeps its intact blocks as scraps, and salvages the whole if the members have it between them. Otherwise whichever disk comes last does. Salvaged copies of one write are pooled whatever their `born`, as objects are.

**Test.** The two tests in `crates/sim/tests/cluster/salvage.rs` whose names begin with `members_pool`. The second changes `born` by hand.

**Cost.** Such a member needs room for up to two more copies of the earlier value before it copies the loss, and an answer from each member that is not given up.

## A disputed copy with a gap left only scraps

**How it showed.** Staged. Below the floor, a disk could not tell whether its value had been deleted, and its copy had a gap. It left scraps with one member, and erased the copy.
No member listed the write, so the key read as absent after `accept-survivors`, and the scraps were due to be swept.

**Fix.** It also gives the record of the loss, as disputed. The other members then get the scraps too, and keep them for a disk that has the rest.

**Test.** `a_disputed_copy_with_a_gap_leaves_a_record_of_its_loss_and_its_scraps`, in `forgotten_floors.rs`.

**Cost.** The key answers `PossiblyStale` until it is deleted or put again, as it would if the copy were whole.

## The scraps of a long value filled a member

**How it showed.** An attack on the pooling of an earlier value, on real processes. A member that was 88% full kept scraps of a 40 MiB value until it was 100% full. Every put then got 507, until that key was deleted.

**Cause.** Its round had asked for room only for the lost value, which was short. And each try in a new epoch kept every block again.

**Fix.** It begins only if the scraps and the whole both fit, and passes over the blocks that it has as scraps.

**Test.** `a_member_does_not_fill_itself_…` and `a_member_that_tries_again_…`, in `salvage.rs`. Each fails on all 24 seeds without the fix.

**Cost.** Until it has that room, or the key is written again, the member does not catch up in that partition.
