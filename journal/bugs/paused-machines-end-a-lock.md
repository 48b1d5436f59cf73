# A lock ends early if most machines were paused and one has counted on

Kind: lost data. Status: fixed. Found by: a second reader of [the count of the time](../only-an-operator-moves-the-time.md).

**How it showed.** On three real nodes, libfaketime moved both clocks of one a week on, as if the other two had been paused. That one refused puts and warned. The two took a put with a default `COMPLIANCE` retention of a day.
Their clocks were then put right, and three seconds after the put its version could be deleted. Nobody had run `accept-time`.

The client signed with the time of the paused machines. One with the right time got `RequestTimeTooSkewed`, so a pause of over 15 minutes needs a client that was paused too, or that adopts the server's time.

**Cause.** The paused nodes' counts agree with most clocks, so they ask for no other count, and date by those clocks. When the clocks are put right they do ask, and one witness was enough to move the sure time as far as the clocks go.
By the code, nodes that restart with clocks that stood still do the same, as it takes two witnesses to pass the clocks. That was not run.

| Option | Outcome |
|---|---|
| Refuse dates while any one count is far ahead | Not built. One racing steady clock would stop all puts, and the node that ran on may be out of reach. |
| Learn no more than a node's own dating time | Not built. Paused machines that are restarted look like an outage, and the node that ran on still destroys by its own count. |
| The median of a sample | Not built. A count only ever rises, so one unlucky sample among many would do. |
| **Go by the time that most of all nodes have counted** | Chosen. |

**Fix.** The sure time moves only as far as most nodes have counted, and whatever destroys asks them, however well its own count fits the clocks (`TimeCount::reached_by_most`). A silent node counts as behind, and one with no count has no say.
The fear for rolling restarts was wrong: a node that returns learns from the majority, and is then part of it.

**Test.** `a_lock_lasts_if_most_machines_were_paused_and_others_have_counted_on`, with one and two such nodes, with a restart, and with the delete sent through either side.

**Cost.** The count now stands still while most nodes are off, and not only all. With most nodes away nothing expires, and a delete of a version whose retention has ended gets 503.
A node asks all others for their counts and keeps the answers for 100 ms for each node, so it makes at most about ten such calls a second while most answer. An idle node whose count is in step makes none.

**Limits.** By reading, a put's date rests on the clocks of its coordinator and its voters. If just those few were paused, in a large cluster, their date is still too early. That takes a client whose clock stood still too, and more wrong clocks on one write than the dating allows for.
An operator who then runs `accept-time` [must say whether the clocks were behind](../only-an-operator-moves-the-time.md#the-operator-says-which).
