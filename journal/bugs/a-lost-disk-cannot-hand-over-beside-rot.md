# A lost disk cannot hand over a failed put that has rotted on one of the other two

Kind: healing that never ends. Status: fixed. Found by: a fresh seed of `cluster`.

**How it showed.** On three nodes of one disk, a failed put lay on two disks. One was declared lost, and the other's copy rotted. The key gave errors, and the lost disk could never be replaced. Nothing was lost.

**Cause.** The member with the rotten copy could not make the put void: with two members left, every quorum has that copy in it. The lost disk had the put intact, and gives such a write by a claim, whose read failed for the same reason.
A third member would have ended both, but the lost disk's drive is kept until it has handed over.

**Fix.** A giver that is a member already goes by what a quorum attests, where a copy is damaged. Now any giver does, if its read has failed and a member is lost. So nothing changes where that read works.

**Test.** `a_lost_disk_hands_over_a_failed_put_that_has_rotted_on_one_of_the_other_two`. Without the fix it is stuck on every seed. The model of the protocol has no damage, so the fix is not in it.

**What is left,** by reading. If the lost disk has no intact copy, the put cannot be made void until a third member is seated.
A second reader found no fault of safety, and one more gap: if the giver's claim is accepted and then interrupted, whoever finishes it reads without this fallback, and is stuck as before. Add a disk then.

**Cost.** Two more calls, after a read that has failed.
