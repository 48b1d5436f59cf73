# Placement: a table, kept even by apportionment

A cluster is full when its fullest disk is, so each percent of imbalance is a percent of the disks bought
for nothing. We wanted every disk within 3% of its share, at most 1.1 times the least possible movement,
and a plan in under a second for 12,000 disks.

## Not a hash

Rendezvous hashing and CRUSH choose each partition's disks independently. Drawing them that way, for equal
disks, put the fullest disk 31% above its share at 1,800 disks and 65,536 partitions, and 36% above at
12,000 and 524,288. The map has to list each partition's members anyway, for its epochs and moves, so the
choice is free.

## Not a target layout

The obvious plan computes each disk's share, rounds it, solves for a layout and stores that. We rejected it
by reasoning: the stored layout is one more thing to repair when the cluster changes in mid-plan, and
shares need special cases for a zone that is too large to get its own.

Instead there is one local rule. A seat moves from the fullest disk to the emptiest that may hold it, if
`(its seats + ½) / capacity` is still below the giver's `(seats − ½) / capacity`. This is Sainte-Laguë
apportionment. It needs no shares, since an oversized zone simply runs out of partitions that lack it, and
it cannot cycle. The tests compute the shares independently.

From `cargo test --release -p cairn-map --test placement -- --nocapture`, for nodes of 12 disks of 4 to
22 TB, after the first placement, adding a node, draining one and losing a disk. The machine was busy, and
the 150-node times are from the development profile.

| Nodes | Zones | Worst disk | Add | Drain | Rebuild | Disks rebuilt onto | First placement | Slowest plan |
|---|---|---|---|---|---|---|---|---|
| 150 | 1 | 1.33% | 1.000 | 1.000 | 1.000 | 126 for 126 partitions | 35 ms | 9 ms |
| 150 | 3 | 1.23% | 1.000 | 1.000 | 1.000 | 123 for 123 | 34 ms | 8 ms |
| 150 | 4 | 1.33% | 1.000 | 1.022 | 1.000 | 126 for 126 | 34 ms | 9 ms |
| 150 | 10 | 1.33% | 1.000 | 1.000 | 1.000 | 126 for 126 | 32 ms | 8 ms |
| 1,000 | 3 | 0.72% | 1.000 | 1.000 | 1.000 | 147 for 147 | 430 ms | 40 ms |
| 1,000 | 50 | 0.47% | 1.000 | 1.000 | 1.000 | 148 for 148 | 440 ms | 51 ms |

Add, drain and rebuild are moves divided by the seats that the new node ends with, or that the old one held.

## What was tried

- **The first seat that may move, or the one with the best taker?** We expected the first to waste moves
  everywhere. It matched every figure in the table. It took a large node and a small one, added together
  in two of four zones, to tell them apart: the small one is given the seats that the large one's zone
  rules out, overfills, and passes them on (920 moves against 872). The search stayed, and that case
  became a test.
- **Mixing.** The first placement lists each zone's seats together and cuts the list into three columns,
  which keeps copies apart with no search. But then a disk's peers are all in a few neighbouring nodes: at
  150 nodes without zones, the worst disk had 0.19 different peers for each partition, out of a possible 2.
  One pass of random swaps makes that 1.70.

## What is left

A split gives both halves the same three disks, so a cluster that grew has fewer different peers than one
that was born large: 0.81 for each partition on the worst disk, after growing from 3 nodes to 64. A rebuild
there reads from fewer sources. Swapping seats would mend it, at the price of moving data for no other reason.

A plan reads every partition, even when there is nothing to do, so the controller should not make one at
every epoch.
