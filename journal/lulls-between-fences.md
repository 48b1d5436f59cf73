# Lulls between fences

**The problem.** [One key's changes of its own bucket failed other buckets' conditional writes](bugs/one-buckets-changes-fail-other-buckets-writes.md). A claim needs some flushes in one epoch, and each such change begins a new epoch for every partition.
Only the chosen design was built. The others were ruled out by argument, so they have no numbers.

| Option | Why not |
|---|---|
| Fence only that bucket | It would spare the others altogether. But versions, ballots and floors all take their order from the partition's epoch, so it is a change of the protocol. It would do nothing until the level is raised, and nothing for revocations. |
| Charge a fence more bytes in each node's limit | Nodes do not know of each other's charges. A rate that leaves gaps with 150 nodes makes one honest client wait for minutes, and evenly spread fences are the worst kind. |
| A second between any two fences | A tool that sets a new bucket's versioning, lock and rules would always wait. |
| **Spells and lulls** | Chosen. Fences come freely for half a second, and at least eight may. Then all wait until there has been none for a second. |

Each node sees every fence in its map, so no message is needed, and nodes that disagree fall into step at the next lull. All who wait go at once when it ends, so a greedy key shuts out no other.
A node takes three quarters of a lull for a whole one. Otherwise a node that hears of the last fence late would never see the lull end before another began the next spell.

One run each, on a busy machine, with a hard disk's timing and 24 connections that change rules:

| | Changes made | Other key's writes that succeeded | That failed |
|---|---|---|---|
| fa590a3d | 6,066 | 56 | 30 |
| With lulls | 2,022 | 631 | 0 |

The wait was first meant for the S3 frontend, beside the limit on bytes. But deleting a bucket lists it before it fences, so its fence could have come at any time in the lull.

Revocations count only those made through the same node, or a client could delay one. The simulator's campaigns run with no lulls, as safety must not rest on them.

## What is left

A conditional write can take half a second longer, and one that needs over a second can still fail while such changes go on. Nodes of 0.2.0 do not hold back.
