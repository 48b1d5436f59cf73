# One clock that is ahead, with a node away, makes a default retention last for years

Kind: wrong answer. Status: fixed. Found by: a tester of the core.

## How it showed

Of three nodes, one was stopped and one had a clock ten years ahead. A put through the third got a `COMPLIANCE` retention of ten years instead of a day. So did every later put of that key, with all clocks right.

## Cause

Of two clocks that differ, the later gave the date, as too early a date destroys data. A default retention was counted from the date, and each date follows its key's last one.

## Fix

- A node remembers the last reading that was not split by over 15 minutes, and counts it on. That breaks the tie (`Node::break_tie`). The earlier clock wins only if the counts of all nodes in reach also deny the later time, since both clocks of a suspended machine stand still. Neither wins [against the node's own](a-tie-overrules-a-clock-that-was-put-right.md).
- If the tie stands, every write that needs a date gets 503 (`Node::date_by`). The log names the remedies: mend the clock, or start the third node.
- If the key's past pushes a date over 15 minutes ahead, the retention counts from the clocks. For a day after they have leapt back it is refused instead.

The saved count cannot speak for the earlier clock. Take two runs in which node 1 starts with its clock at its saved count, and node 2 starts with its clock a year later. In one, node 2 is wrong. In the other, both were off for a year and the clock of node 1 stood still.
They see the same bytes, and no date is right in both. Hence the error.

A first fix refused only what needed a default retention. That left other puts with a `Last-Modified` in the future.

## Test

`versions/lifecycle/split_clocks.rs`. Three of its scenes failed without the first fix. The expected failure for plain puts demanded a success, which the two runs rule out. It now demands the error, and a right date once a third clock is heard.

## Cost

No call while the clocks agree; that was not timed. While they are split with one ahead, each write asks up to four nodes for their counts, and waits once more for a node that hangs.

The tie stands on a node that started into it, below feature level 3, and where the clock that is ahead is borne out by its node's count. Such a node takes no puts while the third clock is away or slower than `behind_after`. One node down with right clocks costs nothing.

## What is left

A machine that is suspended for long, with its clock, while its only peer is off, takes its own time for the right one until a third clock is heard. No test shows that.
