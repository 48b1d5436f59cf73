# After an overwrite through a node with a slow clock, the new value passes for the old

Kind: wrong answer. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** An object was overwritten through a node whose clock was 8 s slow. With the old date, `If-Modified-Since` gave 304 and `If-Unmodified-Since` gave 206.

**Cause.** An object was dated by its coordinator's clock alone.

**Fix.** Voters add their clock, and the date of what they hold, to their answer to a reservation. A write takes the median of the clocks; if it has only two and they differ, it asks more nodes.
It is not dated before the object that it replaces. If that one's date is in the future, it takes a later second, but never over 15 minutes ahead (`coordinator/dating.rs`).

**Test.** `an_object_is_dated_rightly_through_a_node_whose_clock_is_wrong`, and `an_object_that_wrong_clocks_dated_in_the_future_is_replaced_by_one_of_a_later_second`.

**Cost.** Up to 12 bytes in an answer, and no further round trip while the clocks agree. Not timed.
One wrong clock is masked. If half of those that are heard are ahead, an object gets a future date, and [an overwrite just as the clocks reach it used to share it](clocks-reach-a-date-in-the-future.md).

Attacked: only read. An object that is dated over 15 minutes ahead was replaced by one with an earlier date. A [put after a delete](a-put-after-a-delete-is-dated-before-it.md) was later found not to be covered; that file has both.
