# With right clocks, a paused write is dated in the future

Kind: wrong answer. Status: fixed. Found by: a tester of the fix for deleted dates, who had not written it.

**How it showed.** A node was paused for 1.4 s during a conditional put. The key was dated ahead, and `If-Unmodified-Since` with the time of day gave 412.

**Cause.** The voters' answers had waited for the node, so their clocks seemed slow, and the date of a fresh object seemed to be in the future.

**Fix.** If its own clock is ahead of theirs, such a write asks the clocks again (`coordinator/dating.rs`).

**Test.** `a_paused_conditional_put_is_not_dated_in_the_future_while_all_clocks_are_right`.

**Cost.** A round trip for such a write.
