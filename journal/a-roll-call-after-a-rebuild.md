# A roll call after a rebuild

**The problem.** A rebuild of the registry took the best saved map, marked every disk, and let the members of each partition merge. That is right if the
map knows who the members are, which rested on the nodes' folders never going back. The simulator puts folders back too, and two runs in 1.8 million
(`forks` 8595001960 and 8226001981, at cc30367) ended with members that were believed while a disk outside the map had the write. The scripted scenes had
all lost the registry and kept the folders, or lost the folders without a move in between. Staged, the fault showed on 24 seeds of 24.

**Options.** Only the last was built; the others fell to reasoning.

| | Why not |
|---|---|
| Put every partition in doubt after every rebuild. | The usual rebuild loses nothing, and would teach operators to accept survivors without thinking. |
| Do so only if a disk has seen a later shape than the best map. | The disks must be opened before the rebuild, while no roll-back can be recorded. It also needs an operator where the cluster could heal. |
| Keep the whole map on the disks as well. | The same opening, and megabytes on full disks. A node that nobody remembers would still not be asked. |
| Have each round ask all nodes whether they are still handing over. | Every disk calls every node, and one that does not answer must either block all or be passed over. |
| **Have the rebuilt map list the nodes, and count no round until each has answered.** | Chosen. |

The hand-over already existed, for lost disks and for keys in the wrong place. All that was missing was to wait for it. A node answers partition by
partition, so one that cannot be handed over holds up no other.

**What it costs.** One more change to the map for each node. A disk that is away stops the whole cluster after a rebuild until it is declared lost, even if the
map has it in no partition, because that is just what the map may have wrong. An operator is at hand then, and `status` names the node.

**What the scenes found.** One scene could not even get its rebuild, on any seed. New nodes had carried the restored log past the epoch in the old disks' stamps,
so those no longer noticed anything. A stamp now has the digest of its epoch too.

## Three ways to get stuck

I expected one cause for the three seeds. There were three, and one of them was more than a hang.

- **8056002172.** The nodes had followed a rebuild when the old log came back, and a newcomer went on from it. A rebuilt map has no digests from before the rebuild, so it
  "had passed" every old epoch, and its nodes *ratified the newcomer's history*. The next rebuild then started from that, not far enough beyond their own epoch for them
  to follow. Nor did they end its log, as each remembered having ended one already. Now a node vows for nothing from before its map's rebuild, a rebuild starts
  beyond every node's epoch, and a node looks at the log itself to see whether it has been ended.
- **8275003502.** A dead node's only disk had been declared lost long before, and the node had had another since. Declaring it again was refused as no news, so the node counted toward
  every majority for ever.
- **`forks` 8612000829.** The simulated operator's mistake. A node was waiting to join, and was not named because its folder had an old map that knew it.

## What is left

- A node that no saved map knows, and that the operator does not name, is not waited for. It hands over when it joins, but reads may be old until then, and what a
  floor has passed meanwhile is dropped. Nothing that survives has any trace of it.

A device that no saved map knows and that cannot be read was at first passed over too. Staged, members were then believed without the write, so its node now does not answer.
A disk whose id has gone to another node (9109005000) was already covered: without its hand-over, the scene of partitions that are placed anew fails on 19 seeds of 24.

## A restore that looks like a power cut

Seeds 8546000412 and 9110007242 were filed together, and turned out to differ.

**Where there was evidence.** In 9110007242 no disk had gone back, only the registry and folders. A disk's stamp knew better, but the operator was told that the registry was sound before
that disk had been opened. A node now looks at its disks before it says so, and counts as a reason to rebuild if that takes too long. Staging the other seed showed that two members which had crashed
did not wait for a third whose node was up and opening it. They now ask. Both scenes failed on 24 seeds of 24. A disk that hangs while it opens now holds up such partitions until it is given up.

**Where there is none.** Let A, B and C be the members, with no marks at time t. Compare two runs.

1. At t all lose power, and A never returns. We promise that B and C then serve.
2. After t, A and B flush a put, C goes on record as behind, and the put is acknowledged. Then the registry and every machine but A are restored to t, and A is away.

All that can be reached holds the same bytes in both runs and gets the same messages, and no answer may depend on a clock. So it acts alike: it serves in the second run, without the put, or breaks
a promise in the first. Waiting for any fixed time changes nothing, as A may be away for longer. The argument needs each of its conditions. With a later report in the registry or a later vow in a folder the states differ, and
with A in reach the messages do. A registry that is rebuilt differs too, which is why the operator's guide says never to restore one along with machines.

B has been turned back to a moment after the last report that the registry has of it, and then restarted, so we first filed this under the third limit. That reads "its last report" as the last that survives, and
the window is then the age of the backup and not one second, so it is now listed as a known fault. The oracle counts such runs apart, and only from the round in which the two members merge. The alternative is that two members which crashed never merge without the third,
which gives up service after a blackout.

## A peer that knows better

In seed 9418001367 (at 03cd7bf) A's disk had failed, but its node was up and had a later map than the restored registry. B probed that node, heard that it served no disk, and caught up with C
ten milliseconds later. Such a node ends the restored log, but only at its next read, and not at all if it cannot reach the registry, so
safety rested on a race. The earlier scenes let it win that race.

The answer to a probe now says how far the node knows the map to have come: its own map, its vow, and the stamp of any disk that stays closed for that reason. The asker reads the registry if its own map lacks any of it, and has no round if
that lacks it too. The asker judges, because a node that is cut off from the registry cannot know that it has diverged.

Looking for neighbours gave two more wrong answers. A's folder may have gone back as well, so that only its disk knows, and a disk that had refused to open was not waited for. And B and C may be restored to a clean stop, after which they
vote with no round at all, so a clean opening now probes too. Before the change the three scenes failed on 69 runs of 72.

| Option, judged by reasoning | Why not |
|---|---|
| A new question at the end of a round that lacks a member. | It waits for a dead node a second time, and the probe already reaches that node. |
| Ask every node. | After a blackout every disk would dial every node. One that is no member still ends the log, if it gets there first. |

A clean start now waits for one probe, which takes `peer_timeout` if a peer is dead; that was not measured. Two gaps are left. A member with no mark is believed while the third's disk is still being opened, if the third's folder went back too.
And the node of a member that was declared lost is not asked before a round. [Both are closed now](bugs/a-restored-registry-is-believed.md), and so is the fault of the section before.
