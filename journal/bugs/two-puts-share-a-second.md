# After two puts in one second, If-Modified-Since gives 304 for the new bytes

Kind: wrong answer. Status: fixed. Found by: the review of commit 13063706.

**How it showed.** A client read an object, another put followed in the same second, and the client's date then got 304: 60 times in 60, with right clocks.

**Cause.** Dates are shown in whole seconds, and two writes may share one, or a busy key would run ahead of the clocks.

**Fix.** From feature level 4, a write that replaces an object of its own second says so in a last byte of its extension, and gets no 304 for that second. A write can also race one whose date no voter has seen yet, and which may even be later.
So a voter tells if the key has another unfinished write, or has had a claim or such a race within a second. That write gets no 304 for any date up to 15 minutes after its own. With no such end, a client that sends a much later date lost its 304, which an older test showed. Other conditions ignore both marks.

The date mark itself was not used. It gives `409 AmbiguousDate` to other conditions, makes the next write wait for the next second, and nodes of level 3 would read it so.

**Test.** `no_kind_of_write_passes_for_one_of_the_same_second`, `a_put_does_not_pass_for_one_that_it_has_raced`, and `an_object_does_not_pass_for_one_of_the_same_second` with a real client.

**Cost.** No call. A marked object is sent again to clients that ask by date, until it is replaced, and its entry in the index is a few bytes longer. This was not timed.

## A conditional write beneath a put

That fix left two races. A claim that stalled for over a second was forgotten by the voters. And a put could reserve its version between a conditional write's search for unfinished puts and its ballot, when no voter had anything to tell it.
The conditional write stands beneath the put in both. If it was read before the put landed, its date got 304 for the put's bytes. On three real nodes, 120 races had given no wrong 304 in 227 tries; a second reader staged both.

| Option | Outcome |
|---|---|
| Remember a ballot for longer | It closes only the first, and marks every put that follows a conditional write. |
| Search again after every ballot | Not built. It costs a round trip, and slow puts that keep coming would fence off one ballot after another. |
| Let the search warn later puts | Not built. Many writers search and then queue, so a voter could not tell when the last has ended. |
| Have a member refuse the claim's commit | Not built. One copy is enough for a read repair to show it. |
| **Tell whichever of the two comes to a voter later** | Chosen. |

Both reserve at a quorum, so one voter sees both, under one lock (`unfinished.rs`).

- A put that finds a ballot is marked. The ballot counts until a second after its claim is freed, or for a minute if it never is. A claim that has no date 30 s after its ballot fails.
- A ballot that finds a put which was not so warned searches again. Later puts are warned, so that ends.
- The search may fence the put off. So a put that is [sent again](a-put-that-was-sent-again-looks-failed.md) is marked too. Its two births then differ in that mark, which the mending of damage ignores.

**Test.** `a_put_does_not_pass_for_a_conditional_one_that_has_stalled`, `a_put_does_not_pass_for_a_conditional_one_that_overtakes_it`, `a_conditional_put_fails_if_it_has_no_date_long_after_its_ballot`.

**Cost.** No call, but in a race. A put that is under way at a change of epoch is marked, and so is one within a minute of a conditional write that failed under its ballot. The model has no dates. A further search only reads and fences, so it was not added there.
