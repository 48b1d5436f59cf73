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

## What is left

If most clocks stood still in the outage, nothing shows that there was one. What is written before they are put right is dated too early, and `accept-time` then ages it by the outage. The same goes for a cluster that began with its clocks behind.
Machines that were suspended after those writes look the same, so the command says so and the operator decides. `known_issue_accepting_the_time_ages_what_was_written_while_all_clocks_had_stood_still`
