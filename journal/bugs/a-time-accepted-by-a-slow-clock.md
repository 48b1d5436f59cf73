# The simulated operator leaves a time that was accepted by a slow clock

Found by `lifecycle` seed 521537913387635 at a9ee660b. **Fixed, in the simulator.**

**The run.** One clock was set back by six minutes, and the storm's operator ran `accept-time` while only one other node was up. Cairn took the earlier of the two, as it must: to expire late is always allowed.
No node warns of a count that is under 15 minutes late. But a day lasted 100 ms, and the finale waits for two minutes, so an object "does not expire".

**Fix.** While the finale waits for expiry, the operator sets the clocks and accepts them, if a count is over a minute late and was accepted or begun during the storm. Any other late count still fails the run.

**Test.** `the_operator_corrects_a_time_that_was_accepted_a_few_minutes_late`.
