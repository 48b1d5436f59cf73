# Checking histories with conditional writes

**The problem.** The history checker knew gets, puts and deletes. Its quick judge rests on every read naming the write that
it saw, and a `412` names nothing: it says only that the value was *not* this one. A write that nobody saw can no longer be left
out either, as it may be what made a condition fail. The same holds for the new rule that a write which was answered with an
error never overtakes a later one: that is an order between two writes, and not a deadline.

| Option | |
|---|---|
| Porcupine, with the new steps in the model | It cannot be told that a read which fits may as well happen now, so on going back it tries every subset of the fifteen clients that lost one race. Reasoned, not timed. It is the reference in the tests. |
| Extend the zones | We found no greedy rule for which unseen write should explain a `412`: a put and a delete leave different things behind. |
| Give a failed write the end of the next acknowledged write as its deadline | It could then land just after that write, inside its window, which is the very fault to be caught. |
| **A just-in-time search of our own** | Chosen. |

It leaves out only orders that another can stand for. Reads that fit take effect at once. A value is not replaced while something
needs it. Of writes that differ only in their deadline, the most urgent goes first. A plain write that could have hidden just
before another becomes optional, so one state stands for all subsets of them.

**Is it right?** It gave Porcupine's verdict on 2 million random histories of up to 19 operations, about a third of them illegal.
That test found the one bug at its 202nd history: a state that passes over an optional write was dropped as covered by its own parent.

**Which way to search.** The first version went breadth first, to bound its memory. It was too slow for the plain histories of a
crowd, which come here as soon as one write fails. States expanded for legal histories on one key:

| Operations | Overlapping | Writes not acknowledged | Breadth first | Depth first | By turns |
|---|--:|--:|--:|--:|--:|
| 8,000, conditional | 16 | 10% | 256,563 | 7,293 | 14,570 |
| 3,217, plain | 64 | 20% | 335,566 | 2,363 | 4,726 |
| 3,087, plain | 256 | 5% | not reached | 4,733 | 9,466 |

Depth first alone is bad at showing that there is *no* order, as it meets states before those that cover them: 990,632 states
for 3,000 operations with a wrong read at the end, against 120,105 by turns. So the two take turns.

A further rule, never to rule out a failed put that is read later, saved under 1% on most of these and 19% at best, and was dropped.
