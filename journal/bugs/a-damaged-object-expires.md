# A damaged current object expires

Kind: broken promise. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Every copy of an object rotted, and a rule then deleted it. The manual says that nothing expires while it is damaged.

**Cause.** Only the expiry of noncurrent versions and of markers asked `is_sure_to_stay`.

**Fix.** That of a current object asks it too, under its ballot. There is no other kind of expiry.

**Test.** `a_current_object_that_is_damaged_does_not_expire` fails without it.

**Cost.** One more read of the index at a quorum for each current object that expires.
