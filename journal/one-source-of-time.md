# One source of time for whatever destroys

[A later rule](only-an-operator-moves-the-time.md) has replaced most of this.

## The problem

[The guard against leaping clocks](bugs/leaping-clocks-destroy-data.md) had four holes, and two of three users had none. The hard one is the restart: a node cannot tell a year of being off from a leap of a year.

## What was built

A node counts the time on its steady clock, and keeps a limit 15 minutes above the count. Clocks within the limit are believed. Otherwise the count goes on by itself, until the leap has lasted a day.
No option below was measured, and only those in the middle column were built.

| Question | Chosen | Not chosen |
|---|---|---|
| What happens during a leap? | Time goes on by the count. | To stop, as before. Every retention would then bind for a day after each long power cut, even one that ended years ago. |
| What is believed after the day? | The least that the clocks showed throughout. | To begin the wait again at each leap. A cluster that is off every night would never catch up. |
| Where is the count kept? | In `state_dir`. An old copy only makes things late. | In the map: an epoch a minute, and none while the registry is down. |
| One node was long off | It takes the lower median of five nodes' limits. Counts under a day old are taken for none. | The highest, which would let one node end the wait for all. |
| A node has no count | It takes the lowest limit that it hears, or else the oldest bucket's date. | Its own clock, which was one of the holes. |
| Clocks go back | The limit follows the upper median down. [Dates do not, for a day](bugs/clocks-that-leap-back.md), on a node whose clock has stayed. | The lower: one slow clock of two would then cost a day. |
| Many steps of under 15 minutes | The limit gains only 15 minutes a day. | To measure each step by itself, as before. |

## In the simulator

Its finale sets all clocks a day ahead to end uploads and locks, which is just such a leap. So `Config::leap_wait` is 2 s there. It is no setting of a real node.
