# A disk's silence outlasts controllers

**The problem.** [Short outages of etcd put a rebuild off for ever](bugs/each-new-controller-starts-the-timer-anew.md), and [a controller that was cut off stayed in office](bugs/a-cut-off-controller-keeps-its-lease.md).
Only the chosen designs were built. The others were ruled out by argument, so they have no numbers.

## Counting

| Option | Why not |
|---|---|
| The controller keeps its timers between its own terms | Another node may win the lease. And old reports would pass for news, so a dead disk would be called up. |
| The map records when a disk fell silent | It takes a new format, rests on clocks, and counts the time in which etcd was down and no disk could return. After a power cut, each late node would be given up at once. |
| **Every node counts how long its map has shown the disk as silent** | Chosen. It needs no message. It counts on the steady clock, and only while the registry answers that node and takes its reports. |

A new controller adds its count only after it has itself heard nothing of the disk for `silent_after`. If the disk's node reports, time in maintenance is left out, so a node that has just come back has time to open its disks.

That alone fails if terms are shorter than `silent_after`. So a failed renewal no longer ends a term at once. Two controllers may overlap for some seconds, which a pause could always cause.

## Resigning

[An earlier entry](attacking-saved-digests-and-regained-votes.md) turned this down, as all would resign when most nodes are down. So only the peers that report to the registry count.

| Option | Why not |
|---|---|
| Every node checks quotas | Each check asks all nodes. |
| Resign when the reports show this node to be severed | That takes 12 s, and begins only when a round has probed a peer in vain. |
| **Ask one peer in each `silent_after`, and seven if it fails** | Chosen. |

If all nodes are cut off from each other, they take turns. Each lasts long enough to judge the disks, and the counts carry over.
