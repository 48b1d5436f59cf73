# Partitions share triples of nodes

With 150 nodes of 12 disks, 65,536 partitions lay on about 61,800 of the 551,300 sets of three nodes. So three nodes lost at once lost data with a
chance of 11%. An earlier study worked that out, and counting a real placement confirmed it. The cure is known as copysets (Cidon et al., 2013).
The difficulty was to keep what [placement](placement.md) had: no stored target, disks even to one seat, and rebuilds spread over the cluster.

All figures are from `cargo test --workspace --test placement -- --show-output`, which carries out plans on a real map, or from trial changes to it.
They count seats. No rebuild was timed on disks.

## Three changes

1. The first placement lays out blocks of 16 partitions, each on three nodes and on as many of their disks as it can.
2. Moves break ties in favour of triples that exist. A partition follows the last of its triple to the same node, and a new disk first takes back what a rebuild scattered.
3. Above a limit on triples, two disks swap seats so that small triples empty into large ones. A swap changes no disk's count, so it never fights with balancing.

With ten zones. *Aged* is after 70 lost disks (60 replaced), and five lost and five drained nodes (all replaced). *Grown* is from 30 nodes to 150 in six steps.
Moves are over the least that those events need.

| | New | Aged, at worst | Its moves | Grown | Its moves |
|---|--:|--:|--:|--:|--:|
| Before | 10.96% | 11.17% | 1.00 | | |
| 1 alone | 0.77% | 5.13% (three zones) | 1.00 | 10.91% | 1.00 |
| 1 and 2 | 0.77% | 1.13% (three zones) | 1.00 | 2.49% | 1.00 |
| 1 and 3 | 0.77% | 1.01% (three zones) | 1.89 | 1.00% | 1.74 |
| All | 0.77% | 1.01% | 1.09 (1.03 with three zones) | 1.00% | 1.16 |

A cluster that was placed the old way goes from 10.97% to 1.00% in 57,118 moves, which is 29% of its seats. One disk in eight copies at a time, and
none starts during a rebuild, a drain or a maintenance. The worst disk is 0.7 to 0.8% off its share, before and after.

On real processes, 24 nodes of 4 small disks were founded by 0.1.0, and started with this build under load. The swaps ended within 15 s, and at most 10 moves were seen at once.
Each disk still had 128 seats, none of 7,044 requests failed, and all 2,511 objects read back (one run).

## The trade

**A loss is rarer and larger, and the expected loss is the same.** It was about one partition (14 GB of 900 TB). It is now 12 to 16 on average, and was at most 35 in these runs.

| Ten zones; one disk and one node of each cluster | Before | New | Aged | Converted |
|---|--:|--:|--:|--:|
| A disk's rebuild: disks that can be read | 202 | 209 | 212 | 196 |
| disks written | 109 | 109 | 110 | 109 |
| A node's rebuild: disks that can be read | 1,289 | 1,472 | 1,388 | 1,059 |
| most partitions on one such disk | 7 | 6 | 6 | 11 |
| most on one such node | 30 | 55 | 61 | 65 |
| disks written | 1,308 (1,147 aged) | 1,308 | 1,144 | 1,308 |

So a disk's rebuild is spread as before. In a node's, the busiest peer has about twice as much to offer, and a converted cluster has a fifth fewer source disks.

## Other sizes

| Nodes of 12 disks | Before | New | Swaps keep it under |
|--:|--:|--:|--:|
| 24 | 81% | 40% | 67% |
| 60 | 55% | 6.0% | 8.0% |
| 300 | 2.9% | 0.19% | 1% |
| 1,000 | 0.32% | 0.02% | no swaps |

No data is moved where the chance is under 1% anyway, so at 1,000 nodes it drifts back up as disks are replaced. In return a plan there never counts triples:
the slowest took 40 ms, against 46 to 62 before. At 150 nodes a plan with swaps takes up to 50 ms. The dearest case is converting about 500 nodes,
where one took 1.4 s on a machine so busy that other plans took 3 to 8 times as long as usual.

## What failed, and what was passed over

- **Blocks mixed at random** left a node's rebuild with 95 source nodes of 149. Further swaps that part nodes which already meet make it 143 (no zones).
- **Preferring any triple that exists**, with no limit on its size and in clusters of any size, made triples of 84 partitions. The worst disk of a grown cluster had 0.30 peers for each partition, and an old test caught that.
- **Groups by partition number** would need no search, but by arithmetic an existing cluster would move nearly every seat. Two nodes already share 18 partitions, so changing one seat is mostly enough.
- **Keeping a lost disk's seats in its node** makes no new triple, but would rebuild onto 11 disks and overfill them. It was not built.
