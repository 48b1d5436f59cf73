# A put is dated before the conditional put that it replaces

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** The newest version was deleted by its id. A conditional put followed with the clocks a minute ahead, and a plain one once they were right. That got the earlier date, and so 304 for new bytes.

**Cause.** A conditional put stands just above what it read, and so beneath the tombstone. Voters took the date from the name's top alone.

**Fix.** If the top is a tombstone, a voter also tells the date of the highest live version. Plain writes and claims get their dates from that one place.

**Test.** `a_put_is_dated_after_a_conditional_put_that_stands_beneath_a_deleted_version` fails without it.

**Cost.** No more calls. A vote on such a name scans its index past the tombstones, as a get of it does. That was not timed.
