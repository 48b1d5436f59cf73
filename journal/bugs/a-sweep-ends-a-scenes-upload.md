# A sweep ends a scene's upload before its race begins

Found by the full tests. **Fixed.** The scene was wrong, and Cairn was not.

**How it showed.** `a_disputed_upload_is_not_completed_by_a_hand_over_that_its_abort_overtakes` waited for ever for its hand-over, on seed 21.

**Cause.** There the node that it cuts off was the controller, so the staging took three seconds longer. The upload's eight seconds ran out, and a sweep rightly aborted it.

**Fix.** Its uploads last twice as long. Its demands are the same.
