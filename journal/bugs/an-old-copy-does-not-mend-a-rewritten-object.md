# An old copy does not mend an object that was given tags and then written again

Kind: hang or crash. Status: fixed. Found by: reading.

**How it showed.** In a staged scene. An object's tags are changed, and it is then written again above a failed put that has rotted. A disk that still has the first version gives no block of it.
If that block rots in all three members, the object gives errors.

**Cause.** A copy mends another version if only tags or only the version have changed (`pieces::is_heir`). Here both have.

**Fix.** From feature level 3, a value that is written again notes its *origin* in the index: the version whose bytes it has. That takes the room of a pin, which tells the same where there is one. A copy mends it if it is of that put, with the same ETag, size and date.

**Why it is safe.** Those three alone would not do, as MD5 has collisions and a date that is ahead stands still. But among the steps on one put, each write with bytes of its own has a later date. The origin orders nothing.

**Cost.** About 30 bytes in the index entry of such an object. One that was written again below level 3 has no origin.

**Test.** `an_object_that_was_retagged_and_written_again_is_mended_by_its_first_copy` and `a_rewritten_object_is_not_mended_by_another_put_with_its_etag_size_and_date`, in `crates/cluster/src/tests/tags.rs`.
