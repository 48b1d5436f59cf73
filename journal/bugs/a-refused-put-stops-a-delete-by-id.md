# A put that is refused for split clocks stops a delete by id

Kind: errors. Status: open. Found by: the scene for one of two clocks that leaps.

**How it showed.** In the simulator a member was cut off, and a put was refused as the two clocks in reach disagreed. A delete by id of that key then got `Unavailable` after 20 s, on all of 24 seeds. It has not been tried on real processes or on an earlier build.

**Cause.** The refused put leaves its reservation, so the delete takes it for a failed put that may lie on the third member, and waits for that member. No fix was tried.

**Test.** `known_issue_a_put_that_is_refused_for_split_clocks_stops_a_delete_by_id`
