# An old copy does not mend an object that was given tags and then written again

Kind: hang or crash. Status: open. Found by: reading.

**How it showed.** In a staged scene. An object's tags are changed, and it is then written again above a failed put that has rotted. A disk that still has the first version gives no block of it.
If that block rots in all three members, the object gives errors.

**Cause.** A copy mends another version if only tags or only the version have changed (`pieces::is_heir`). Here both have.

**Why it is left.** The index then has only the ETag, size and date in common. Two plain puts can share all three, as MD5 has collisions and a date that is ahead stands still. To go by those would
mend an object with other bytes, which is worse than an error. An exact rule needs the first version in the index, which has no room for it. That was not tried.

**Test.** `known_issue_an_object_that_was_retagged_and_written_again_is_not_mended_by_its_first_copy`, in `crates/cluster/src/tests/tags.rs`.
