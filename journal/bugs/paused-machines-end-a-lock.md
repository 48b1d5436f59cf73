# A lock ends early if most machines were paused and one has counted on

Kind: lost data. Status: open. Found by: a second reader of [the count of the time](../only-an-operator-moves-the-time.md).

**How it showed.** On three real nodes, libfaketime moved both clocks of one a week on, as if the other two had been paused. That one refused puts and warned. The two took a put with a default `COMPLIANCE` retention of a day.
Their clocks were then put right, and three seconds after the put its version could be deleted. Nobody had run `accept-time`.

The client signed with the time of the paused machines. One with the right time got `RequestTimeTooSkewed`, so a pause of over 15 minutes needs a client that was paused too, or that adopts the server's time.

**Cause.** The paused nodes' counts agree with most clocks, so they ask for no other count, and date by those clocks. When the clocks are put right they do ask, and one witness is enough to move the sure time as far as the clocks go.
By the code, nodes that restart with clocks that stood still do the same, as it takes two witnesses to pass the clocks. That was not run.

**Not tried.** To refuse dates while any one count is far ahead lets one racing steady clock stop all puts. To destroy only by a count that most nodes have reached by themselves makes expiry late after rolling restarts. Either is a change of the design.

**Test.** `known_issue_a_lock_ends_unasked_if_most_machines_were_paused_and_one_has_counted_on`
