# Snapshots of memory forbid lone reads

## The problem

Two defaults contradicted each other. `memory_snapshots = true` said that a machine may be restored with its memory, and `lone_reads = true` is [wrong exactly then](attacking-lone-reads.md#what-is-left).
So a cluster with default settings had two known stale reads. Found by the review of commit 13063706. No design serves both P1 and P2 there, so somebody has to choose.

## Options

| Option | Why, or why not |
|---|---|
| Keep `true` as the default, and have it forbid lone reads | An upgrade would silently take P1 from every cluster on physical machines. |
| Make `false` the default | Then two members are believed too, so virtual machines get more stale reads than before. |
| One setting `restores = none, disks, memory` | It would replace three that users have, of which one is in the map. |
| The answer in the map | All nodes would agree, but it needs a new change, and a rebuilt registry forgets it. |
| **No default: `setup` and `raise-level` demand the answer** | Built. `true` forbids lone reads, and `dev` and `setup` on loopback say `false`. |

A node can still lack the answer at level 4: it was down during the raise, its file is written by hand, or `never-restored` was taken back or lost in a rebuild.
My first idea was to refuse its start. That turns a missing line into an outage, and misses the last case, in which it already runs. It acts as with `true` instead, and `status` names the setting when that costs a read.
So `raise-level` asks only nodes that answer, over the admin call, and no message of the cluster has changed.

## What is left

Both stale reads remain after a false `false`, and until an upgrade has been answered. The proof is as before. Their tests now say `false`, and each has a twin that says `true` and passes.
The other entries about memory need no lone read: three that were tried with `true` fail as before.

## What the checks cover

Half of the random runs have `memory_snapshots`. Of 1,500 fresh seeds, 566 ended with lone reads forbidden, the runs had 6,935 lone reads, and 2,863 settled keys were demanded of one copy. None failed.
The finale demands those only where lone reads are allowed. Runs that upgrade have both behaviours in turn. No random run restores memory, before or after this change: only scenes and the audit's virtual machine do.

Scenes that give no answer keep both lone reads and the confirmation of two members, at every level. A real cluster is like that only during its upgrade.
To move 1,300 scenes to one answer or the other would have changed what each reaches, and that mix is the one with the most ways to a wrong answer. It does not show that a scene's demands for service hold under `true`.
