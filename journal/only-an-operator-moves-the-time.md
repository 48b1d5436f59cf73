# Only an operator moves the time

## The problem

[The first count of the time](one-source-of-time.md) believed a leap that had lasted a day, believed steps of under 15 minutes at once, and began from the oldest bucket's date when it was lost.
Each guess had a run in which it ended a lock early or made one too long: seven tests were expected to fail, and one loss had no test. The review of commit 13063706 proposed that no leap be believed until an operator says so.

## What was built

A node keeps two times on its steady clock (`TimeCount`).

- The *sure* time leaves out every outage of all nodes. Whatever destroys waits for it and for the clocks.
- The *dating* time also has what most clocks showed to have passed in those outages. No date may be over 15 minutes before it, and no default retention may begin that long after it.

`Leap`, `Anchor`, `Lag`, the proving of counts and the contest of dates are gone. Nothing below was measured, and only the middle column was built.

| Question | Chosen | Not chosen |
|---|---|---|
| One time or two? | Two. | The sure time alone. After a power cut it cannot tell right clocks from leapt ones, so either puts with a default retention stop after every outage, or a leap prolongs them. It also matches clocks that stood still. |
| A start with clocks far ahead | Taken for an outage, but default retentions only up to 30 days. | No limit, which leaves a `COMPLIANCE` lock that is years too long. |
| Where is the count kept? | In `state_dir`, and passed between nodes with the number of the last acceptance. | In the map each hour, as the review had it. That helps only if every `state_dir` is lost and etcd is not, where one command does as well. It would not work below level 4, or with etcd down. |
| A node was off | It takes the highest count that it hears, as far as the clocks go, and beyond them the second highest. | The median, which loses time whenever most nodes restart. The highest alone, by which one racing steady clock would stop every node's puts. |
| Drift | The dating time yields by a thousandth either way, and the sure time only backwards. | None: a steady clock that no daemon steers gains 15 minutes in about 200 days at 50 ppm, and puts would stop. Catching up forwards, which believes a step in the end. |
| Where does a count begin? | On the nodes that enrol before the first placement. In the upgrade from 0.2.0, at the last write to `state_dir`. | On a map with no bucket, which a disk's old copy also is. |
| Below level 4 | `TimeLimit` carries the sure time, and the saved file keeps its bytes, with the acceptance after them. `accept-time` acts on one node. | To refuse the command, which would leave a 503 with no remedy in mid-upgrade. |

A wrong guess: with two clocks in reach, the count seemed enough to overrule the node's own clock, which would have spared [a refusal](bugs/a-refused-put-stops-a-delete-by-id.md). But the count may rest on clocks that were wrong, and [that bug](bugs/a-tie-overrules-a-clock-that-was-put-right.md) would be back.

## Cost

- Every stop of all nodes makes expiry late by its length and up to a minute more, until `accept-time`. Nothing warns of less than 15 minutes.
- If all machines are suspended for over 15 minutes, puts that need a default retention fail until then. If all start with clocks ahead that are then put right, so do all puts.
- No call while the count bears the clocks out. Otherwise the writes of one node share a reading of up to 17 clocks, once a second.

## In the simulator

The finale used to rely on a leap being believed after 2 s. It now has an operator who, when a node warns, sets the clocks and accepts them. A quarter of the jumps of a clock are followed by `accept-time`, right or not.

## Clocks that stood still in an outage

If most clocks stood still in the outage, nothing shows that there was one. What is written before they are put right is dated too early, and `accept-time` then aged it by the outage. The same goes for a cluster that began with its clocks behind.
Machines that were suspended after those writes look the same, so the command says so and the operator decides.

This was first listed as something that no design can prevent. A model that wrote neither the proof nor the test [put the usual three questions](checking-the-proofs.md) to it. **The proof does not hold.**

1. The two runs are the same to the nodes: a week's standstill and then a put, or a put and then a week's suspension. They are not the same to clients, whose signatures carry their own time.
2. The first is the test's run. So the early *date* cannot be prevented, unless no put is taken after any outage.
3. But the test is about the *delete*, and that may be late in both runs. Each acceptance could record by how much it moved the count, and withhold a leap that came while the nodes ran from all that was written before it. The version then stays for its day in the first run, and a week too long in the second, which breaks no promise.

That needs a record of acceptances, and of which one a version follows. The same early dates also [did harm with no acceptance](bugs/paused-machines-end-a-lock.md), until the sure time went by most nodes and no longer by the highest count.

### A second proof, which does not hold

[A second reader](reading-the-checks-of-the-flash-log.md) found that its last step is wrong: leaps could be withheld only from what was written between an outage and the next acceptance.

That record would not close the bug, since the clocks can be put right while the nodes are off. A version gets a day's default retention in each of two runs:

| | First outage | Then | Second outage | The version's true age |
|---|---|---|---|---|
| One | A week, and the clocks stand still | The put | A minute, in which the clocks are put right | A minute |
| Two | A minute | The put | A week | A week |

Every clock of every node shows the same at each step, and no steady clock runs in an outage. In run one the client's clock stood still too, or it took the server's time; a client with the right time is refused, and writes nothing. So the signatures are the same, and so is every byte stored.
The operator then runs `accept-time`, and is right about the time in both runs.

To be late in both breaks no promise of safety. But run two is a plain power cut, and to end the lateness after one is all that the command is for. A command that did not would leave every lock and expiry from before each outage late by its length, for good.
So any design that has this command ends the lock early in run one. Only the operator can know which run it was, and the command says so before it asks.

Withholding only the leaps that come while nodes run would spare the first test's run. It would also make everything late for good after each suspension of the machines, and by decades for a cluster that began in 1970.

### The fix

| Option | Outcome |
|---|---|
| Refuse the command after two outages | Not built. Default retentions would stay refused, unless an option overruled it, and that option would be the same word again. |
| Move only the dating time | Not built. Everything would be late for good, new objects too. |
| Withhold every leap from all that is older | [Tried later](#withholding-the-whole-leap). It closes what is left below, but ends no lateness after a power cut. |
| **Withhold later leaps from what was written after an outage** | Chosen, as the second reader proposed. |

A node that starts and hears no majority of running counts notes a `Restart`: the date, and how far the clocks were then ahead of the sure time. An acceptance turns what the clocks have gained since, if that is over 15 minutes, into a `Withheld` span of dates.
Whatever destroys now names the date of what it judges, and takes a date in that span to be later by that much, though no later than the acceptance. Both travel and are saved with the count, from feature level 4. Two spans are joined, with the larger leap.

**Test.** `accepting_the_time_does_not_age_what_was_written_while_all_clocks_had_stood_still` has both runs, and `nor_if_one_node_ran_on_through_the_outage` a third.

**Cost.** One stop of all nodes that nobody accepts opens the span, and nothing warns of a short one. Each later outage then stays withheld from all that was written since. That is lateness for good, by the length of the longest such outage.

## A pause of the machines

That leaves no trace, as both their clocks stand still and no process restarts.

A version gets a day's default retention in each of two runs, in a cluster that has had no outage:

| | First | Then | Then all nodes are off | The version's true age |
|---|---|---|---|---|
| One | All machines are paused for a week | The put | For a minute, in which the clocks are put right | A minute |
| Two | Nothing | The put | For a week | A week |

1. Every clock, timer and stored byte of every node is the same at each step. So is the client's signature, if its machine was paused too or it takes the server's time.
2. The operator runs `accept-time`, and is right about the time in both.
3. Run two is a single plain power cut, with right clocks throughout. The manual says that the command ends the lateness after that, and `an_outage_that_costs_the_registry_stops_no_put` demands it. So the lock ends in both.

To be late in both is safe, so this is a proof only for designs in which the command does that job, and [a third reader did not accept it](reading-the-checks-of-the-second-site.md#the-proof-about-accept-time). Only the operator can know which run it was, and the command merely warned of that.
A cluster that began with its clocks behind is run one without the pause. Below feature level 4 no restart is noted, as a node cannot tell a rolling restart from an outage. And the span is lost with every `state_dir`.

### Withholding the whole leap

As that reader proposed, `TimeCount::accepting` was made to withhold all of the leap from every earlier date. The test above then passed, on the one seed that was run.
But 18 of the other 50 scenes of outages, leaps and split clocks failed, as a lock or an upload outlasted an acceptance. It was not kept; commit a62d2361 has it. By reading, it would cost this:

- After an outage of over 15 minutes, all that is stored expires late by that long, for good. So do its locks.
- After the loss of every `state_dir`, or clocks that began in 1970, every object counts as written at the acceptance. A seven-year lock with a day to go lasts seven more years.
- That leap stays the longest, so each later acceptance of a leap starts those years again.

So it needs the reader's second word, that no machine was paused.

### The operator says which

| Option | Outcome |
|---|---|
| Withhold the leap unless the operator says that the clocks were right | Not built. The costs above cannot be undone, so they should not come from leaving out an option. |
| Refuse unless the operator says that | Not built. After a pause no true answer would be left, and puts with a default retention would get 503 for good. |
| Refuse in the command-line tool | Not built. A node that was not paused shows a count that is in step, while most nodes' counts would leap. |
| **The node refuses until the operator has given either answer** | Chosen. |

`accept-time` moves the count of most nodes forward, by more than a second, only with one of two options (`PastClocks`). To move it back takes neither.

- `--clocks-were-right` says that nothing was written while most clocks were behind. The command then does what it always did.
- `--clocks-were-behind` withholds the whole leap from all earlier dates, as the trial did. It is refused below feature level 4, where the other nodes would take over the count and not the span.

No format or message has changed. Random runs still give the first answer every time, so only scenes reach the second.

**Test.** `accepting_the_time_does_not_age_what_was_written_after_a_pause_of_all_machines`, `nor_does_it_through_a_node_that_was_not_paused` and `below_the_fourth_level_the_time_goes_forward_only_if_the_clocks_were_right`.

## What is left

An operator can say `--clocks-were-right` when they were not. `known_issue_a_lock_ends_early_if_an_operator_says_that_paused_clocks_were_right`

Take [the two runs above](#a-pause-of-the-machines), with that word in both. It is false in the first and true in the second, and every clock and byte is the same. The word asks for nothing but that locks which are due end.
To be late in both is what the other option does, so a cluster that did so would have no way to end a lock on time after any outage. This is the argument that holds for a false `trust-registry`, and [a second reader accepted it](reading-two-proofs-and-two-checks.md).

`cairn dev` gives that word at each start, and accepts whatever the clocks show, as its manual says. Started two days ahead under libfaketime, it let a version be deleted that had been given a day's `COMPLIANCE` retention seconds before. That is a choice, which the proof does not cover.
