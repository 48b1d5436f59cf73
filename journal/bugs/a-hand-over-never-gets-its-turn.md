# A restored disk never gets its turn to hand over

Kind: hang or crash. Status: fixed. Found by: [a scene](../attacking-lone-reads.md#a-hand-over-that-never-ends), once reads from one member had changed its order of events.

**How it showed.** A failed put rots on A, which begins to make it void. B is then restored to an image with a good copy. B never caught up in that partition.

**Cause.** A's claim cannot be finished while B shows nothing, except by B's own hand-over. The sweeps of A and C tried in turn, and each held the key's lock for one `quorum_timeout`.
B waited for the lock just as long. So it always gave up before its turn, and joined the queue again behind the other sweep.

**Fix.** A hand-over keeps its place for nine such timeouts, which is three times the patience of any other writer. The queue is in order of arrival. No answer depends on the lock.

**Cost.** A hand-over may wait 45 s for one key, where it failed its pass after 5 s.

**Test.** `a_restored_member_with_the_only_good_copy_of_a_failed_put_catches_up`.
