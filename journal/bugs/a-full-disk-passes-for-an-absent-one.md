# A long put that fills the disks gets 503, and not 507

Found by the scene `a_trash_bin_that_has_filled_the_disks_makes_room_again`, on seed 18, once other changes had moved its dice. **Fixed.**

**How it showed.** All three disks ran out of room in the middle of a streamed put. The client got `Unavailable`, so it would try again, where it should have got `Full`.

**Cause.** A prompt member is sent two windows at a time. The first was refused as `Full`, which ends the stream there, so the second was refused as `Missing`.
That answer overtook the first, from two members. The coordinator dismissed each at its first refusal, and never heard the reason.

**Fix.** After `Missing`, a member is sent nothing more, and is dismissed once its other window has been answered (`crates/register/src/coordinator/put_stream.rs`).
The replica could have remembered why each stream ended, but it would then have to forget that too.

**Test.** That scene fails on that seed without the fix. No test forces the order of the two answers.

**Cost.** A member that has lost a stream is dismissed one answer later.
