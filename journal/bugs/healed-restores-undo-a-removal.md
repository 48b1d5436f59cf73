# Restores that healed long ago let a restart undo the removal of a bucket

Kind: wrong answer. Status: fixed. Found by: a tester of drives' faults.

**How it showed.** Two disks came back slightly old, in turn, and caught up. Later a bucket was emptied and removed while the third node was stopped. When that started, the bucket was back as `NAME-recovered-ID`, with 20 of 20 deleted objects.

**Cause.** [The fix for a last copy in a removed bucket](a-last-copy-in-a-removed-bucket-is-swept.md) counted any roll-back after the object's birth as a loss of it, for ever. No release had this.

**Fix.** That clause is undone. A roll-back counts only until the disk has caught up. To count just those after the removal would be right, but the map has no epoch for a removal.

**Where else it was sought.** The only other reader of `rolled_back_at` is `is_reseated_since`, which needs all three members to have gone back.

**Test.** `restores_that_have_healed_do_not_let_a_missed_delete_undo_a_removal`, which failed before the fix.

**Cost.** [The case that the clause mended](a-last-copy-in-a-removed-bucket-is-swept.md#what-is-left) is open again, as in 0.2.0. It takes two machines that are restored with their memory, a third that is cut off, and then two more restores.
