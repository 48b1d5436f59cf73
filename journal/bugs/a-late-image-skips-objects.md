# An image that comes after `accept-survivors` loses objects if the floor rises during its hand-over

Found by a tester of the operator's tools. **Fixed.**

**How it showed.** Of 1,500 objects, 3 to 32 were neither served nor disputed. `status` said to replace the image, which erases their last copies.

**Cause.** Above the floor, a hand-over gives an object by a claim, under its old version. If the floor passed that version between the claim and its commit, the claim expired.
The next proposer made it void, with a tombstone above the floor. The hand-over took that for a client's delete. A conditional write that sorts below the floor needed only an interruption.
The first guess, that a gift was counted as made after the floor had passed it, was wrong: that gift fails, and is tried again.

**Fix.** An expired claim is freed, and not made void, if it ends no upload, and its object sorts before an accepted doubt but was proposed after it. Every later write outranks it anyway. The next pass gives the object as disputed.

**Elsewhere.** Members and disks that have left give by the same claim. A claim on a disputed object does not expire, a tombstone that is made void stays one, and a gift with no claim is fenced and leaves nothing behind. What two voters lack with no acceptance has failed.

**Test.** `a_late_backup_loses_nothing_if_the_floor_rises_during_its_hand_over`.

**Cost.** None on a request's path, and no new format. A client's failed conditional put that steps from a floor older than the doubt looks the same, and is freed too. A node of 0.2.0 still makes such claims void.
