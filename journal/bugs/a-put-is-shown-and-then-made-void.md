# A failed put is shown, and then the old value comes back

Kind: wrong answer. Status: fixed. Found by: not recorded.

**How it showed.** Found by reading, and then staged. A put fails when it has reached one disk, which cannot read it for a while and begins to [make it void](../a-failed-put-that-rots.md).
The fault passes before the void is committed. A get copies the put to the other members and shows it. Then the void brings back the value before it.

**Cause.** Damage was taken to be for good. But a damaged entry keeps its bytes, and is read again whenever somebody asks.

**Fix.** The disk first withholds the put's bytes from everybody. It then seals the epoch, so that neither the put's commit nor a copy is still on its way, and asks the members again.
Only if they still lack the put does it discard the bytes and make the put void (`void_partial_write` in `replica/loss.rs`). Otherwise it serves them again.

**Test.** `a_failed_put_is_not_shown_while_it_is_made_void` and `a_failed_put_that_is_being_copied_is_not_shown_while_it_is_made_void`, in `crates/sim/tests/cluster/returning_disks.rs`.
The second fails if the epoch is not ended. The rule for the cache has no test.

**Cost.** One more flush and one seal for each void. A version that a disk has on record without its bytes is no longer mended from that node's cache. No format changes.

Second reading: the fix could lose an acknowledged put. It discarded the bytes before the put's epoch was sealed, so the commit could still reach a second member, and be acknowledged with one real copy.
A passing fault and one destroyed disk then lost it. Now they are discarded only after the seal. The test is `a_put_that_may_yet_be_acknowledged_is_not_discarded`.

Staged later: if the put's epoch had been sealed long before, the bytes went while a get was copying them. The get showed the put on the word of both disks, and one destroyed disk then lost it.
Hence the withholding, and a seal of its own for each void. `a_failed_put_that_a_get_is_about_to_show_is_not_discarded` fails without them.

Attacked: it held against a crash, a member that goes away and a stall, each at the seal, at the second census and after the discarding (`a_failed_put_is_either_kept_or_made_void_wherever_its_discarding_is_interrupted`).

## Another disk had the put too

**How it showed.** Staged. The put had failed on two disks. The second was lost or rolled back, and came back with it while the first was making it void.
It saw the put listed there, and so gave it to the members without a claim. A get showed it, and the void then brought back the value before.

**Fix.** A write that only one member lists, and as damaged, is handed over as one that nobody lists: by a claim, which takes its turn with the void (`may_be_made_void` in `hand_over.rs`).

**Test.** `a_failed_put_that_a_former_member_has_too_…` and `a_failed_put_that_a_restored_member_has_too_…`, in `returning_disks.rs`.

**Cost.** One claim for such a key.

Attacked: a former member with a damaged copy leaves [scraps](a-different-block-rots-in-each-copy.md). Another member took the metadata from those, and the body from the disk that was withholding it.
A get showed the put, and the void undid it. A withheld put is now reported as discarded, which nobody puts together.
The three tests named `a_failed_put_that_is_withheld_…` cover this, a copy piece by piece, and a hand-over that comes before the bytes are discarded.
