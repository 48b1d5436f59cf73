# Two clocks that stood still in an outage end locks and expire new objects

Kind: lost data. Status: fixed. Found by: a tester of the fixes of clocks.

**How it showed.** All five nodes were off for ten days, and two clocks stood still meanwhile. Puts then went through the other three. Once the clocks were right and the leap had been waited out,
15 to 20 of 150 new versions with a lock of seven days could be deleted, and 15 of 150 objects had expired early. With one such clock nothing was lost.

**Cause.** A put is dated by the median of three clocks. `date_by` and `is_outvoted` contest only dates that are ahead of the node's count of the time, and that count stood still too.

**Fix.** [Only an operator now moves the time](../only-an-operator-moves-the-time.md). After a start, a node takes the outage's length from most of the cluster's clocks, and until it has heard them it asks again for each date.

**Test.** `two_clocks_that_stood_still_in_an_outage_date_nothing`, in which the two may also start first.
