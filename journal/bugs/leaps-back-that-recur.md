# Brief leaps back that recur for over a day end things early

Kind: lost data. Status: fixed. Found by: a tester of the fix for clocks that leap back.

**How it showed.** Two of three clocks went back for 3 s on days 0, 0.65 and 1.3. What was put during the third leap expired at once, and its default retention did not hold.

**Cause.** The clocks' return counts as a leap ahead, so the count stays behind for a day and does not renew the anchor. That lapses, and is replaced by the wrong count.

**Fix.** The anchor is renewed whenever the clocks are not behind it. It keeps its own time, so it never follows a leap ahead that the count has not believed.
The count does not take the anchor's word: clocks that were ahead and were put right would then be free to leap again.

**Where else it was sought.** The anchor is all that lapses in `node/calendar.rs`. [A restart](clocks-that-leap-back.md#what-is-left) still begins it from the saved count.

**Test.** `new_objects_and_uploads_stay_though_leaps_back_recur_for_over_a_day`, which failed before the fix.

**Cost.** None on a request's path.
