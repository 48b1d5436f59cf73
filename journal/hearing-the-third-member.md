# Hearing the third member

**The problem.** A machine that is restored from a snapshot with its memory finds that out at its next report, and never if it cannot reach the registry. Until then it can make a
quorum with another such machine, or with a member that is cut off and has not heard that it is behind. A staged read gave the old value, while the third disk had the write.
[Nothing that those two know can help](keeping-the-last-copy.md#a-machine-that-is-turned-back-with-its-memory): they are just as they were in a healthy past.

| Option | Outcome |
|---|---|
| Leave it, and write it down | A wrong answer outside the three limits. |
| A member that has not reached the registry lately flags its votes | Reasoned only. It shortens the window to a few seconds for one machine, does nothing for two, and rests on a clock. |
| Take the highest of all three answers | Built (f6202ff), and not kept. Every read then spreads a failed put that one member has, so one that has rotted costs the value before it. 18 tests failed. |
| **Keep the quorum's answer if the third member has nothing newer, and otherwise ask the registry** | Kept. Answers are the same as before. The highest of three is taken only when the registry does not answer. |

**The price.** One more call for each get and each put. While a member is away, or has a write that the others have yet to flush, a read also waits for two nodes to read the
registry; reads that arrive together share that. If the registry is down as well, the keys of a member that is away cannot be read.

At `0556d20` we [timed `thumbnails`](what-safety-costs.md#with-the-flushed-note-and-the-third-member) with the rule and without it, in turns. The medians differ by 8%, but the ranges overlap, so three runs do not settle its cost.

| `memory_snapshots` | ops/s | Per core-second |
|---|--:|--:|
| `true`, with the rule | 49,066 / 41,506 / 40,274 | 4,100 / 3,502 / 3,452 |
| `false` | 45,104 / 46,789 / 45,321 | 3,726 / 3,848 / 3,753 |

A physical machine cannot be restored with its memory, so an operator can say so with `memory_snapshots = false` and pay none of this. The safe value is the default. The simulator
draws both. Six scenes need two members to serve with neither the third nor the registry, and four tests count calls; they now run with `false`, and their assertions are unchanged.

**What no such rule can cure.** If all three members and the coordinator are turned back together, only the registry knows, until their next report. To ask it on every read would end
service whenever it is down. That is a matter of the first limit unless the partition has moved since.
