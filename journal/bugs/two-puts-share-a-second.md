# After two puts in one second, If-Modified-Since gives 304 for the new bytes

Kind: wrong answer. Status: partly fixed. Found by: the review of commit 13063706.

**How it showed.** A client read an object, another put followed in the same second, and the client's date then got 304: 60 times in 60, with right clocks.

**Cause.** Dates are shown in whole seconds, and two writes may share one, or a busy key would run ahead of the clocks.

**Fix.** From feature level 4, a write that replaces an object of its own second says so in a last byte of its extension, and gets no 304 for that second. A write can also race one whose date no voter has seen yet, and which may even be later.
So a voter tells if the key has another unfinished write, or has had a claim or such a race within a second. That write gets no 304 for any date up to 15 minutes after its own. With no such end, a client that sends a much later date lost its 304, which an older test showed. Other conditions ignore both marks.

The date mark itself was not used. It gives `409 AmbiguousDate` to other conditions, makes the next write wait for the next second, and nodes of level 3 would read it so.

**Test.** `no_kind_of_write_passes_for_one_of_the_same_second`, `a_put_does_not_pass_for_one_that_it_has_raced`, and `an_object_does_not_pass_for_one_of_the_same_second` with a real client.

**Cost.** No call. A marked object is sent again to clients that ask by date, until it is replaced, and its entry in the index is a few bytes longer. This was not timed.

**What is left.** A voter remembers a claim for a second, and forgets it if it restarts. A claim that stalls for longer, and then lands beneath a put of the same second, leaves that put unmarked.
`known_issue_a_put_passes_for_a_conditional_one_that_has_stalled`

A second reader staged that, and found a way that needs no such stall. A conditional write looks for unfinished puts, a put then reserves its version, and only then does the other take its ballot. No voter has anything to tell the put, and the conditional write
stands beneath it. If the put's commit is slower than all the rest of that write, a client can read the one and get 304 for the other. `known_issue_a_put_passes_for_a_conditional_one_that_overtakes_it`

So a longer memory would close only the first. The put has its mark before the race begins, and it is the conditional write that must give way: by looking for unfinished puts again once it has its ballot, as it does in a bucket with versions. That was not built.
On three real nodes, 120 races of puts, half of them with a conditional one, gave no wrong 304 in 227 tries.
