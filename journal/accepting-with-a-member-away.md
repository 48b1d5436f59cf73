# Accepting survivors with a member away

**The problem.** Before it ends a doubt, the command has the members copy from each other. It asked only those that the map had as up. In `forks` seed 9119000309
one member was left out, while a former member handed the last copy of a write to the other two. The doubt ended, and the member that had been left out had no mark
and lacked the write. Had the other two been lost then, it would have been believed.

**Why the checks missed it.** During a doubt no mark says anything about older writes, and a hand-over needs only two members, so nothing puts the third on record.
The scenes of `accepting.rs` all took away the disk that had the last copy, and never one that lacked it.

The same filter hid a worse case, which no seed had shown. A member can serve while the map has it as silent, because its reports are late. If it had the
last copy, the others were accepted without it, although it was within reach. A scene showed that on 17 of 24 seeds; on the other 7 it did not yet get the member to fall silent.

| Option | Why, or why not |
|---|---|
| Refuse while any member is away | The operator would have to declare a disk lost, for ever, in order to get a partition back. |
| Have the command propose `MarkBehind` as well | The map refuses that for a member whose peers have both lost their writes, which is the usual state in a doubt. |
| **The change that ends the doubt marks every disk that is not up** | Chosen. It is one step, and no caller can forget it. |

The command waits for a member that serves until the map has it as up, and is refused if a disk's presence has changed between the merge and the change. Each of the three parts has a scene
that failed before: on 24, 17 and 22 of 24 seeds.

## Four seeds that were the simulator's

They came from the same campaign, at 67b2ebc, and looked like faults of this command and of the roll call. All four pass at that commit with only the simulator changed.

| Seeds | Cause |
|---|---|
| `forks` 9237011124 | A put reached two disks and failed, as the third could not be put on record. Both went back, the floor passed it, and older media brought it back, to be rightly dropped. The oracle held that it might have been acknowledged, because the third disk had gone back once, and fell behind after the floor had passed. |
| 9209003107, 9209004214 | Dead nodes had to be written off before anything could be ratified. The simulated operator kept sending that command to nodes that were down, and between two tries spent up to 100 s on refusals to accept. The refusal now names the want of a majority too. These two have no scene. |
| 9227013420 | A process died with a new superblock in its drive's cache, and sectors then went bad. The drive would not open, and the node said to replace it. The operator did not, since an autopsy sees only what is durable, and that still opened. It now cuts the power first. |

## A command that held itself up

Fifteen seeds of a campaign at 03cd7bf ended with a doubt that the operator had tried to accept 15 to 24 times.

In 14 of them, such as 9457016646, a disk had been lost because it was damaged beyond opening, and was kept. Each command had it tried afresh. An attempt took from 5 to 14 s and the command
waits for 5 s, so every command was refused for the sake of an attempt that it had begun itself. No scene had a disk that was both slow and broken. My first guess was a hand-over that stalled.

| Option | Why, or why not |
|---|---|
| Wait longer | No bound is long enough, and it would be paid for every partition. |
| Let the attempt of an earlier command count | An I/O error may have passed since, which is the reason for trying afresh. |
| **Do not ask again about a device that was read and holds no disk** | Chosen. Recovery reads several times before it calls a disk damaged, and on that verdict the loss is already recorded and a hand-over is no longer waited for. |

The node still tries such a device from time to time, and waits for it again if it opens. A drive that takes longer than the command to fail with an I/O error still holds the command up
until it is taken out. The refusal names it. No seed showed that.

In 9411014932, and in 9430025417 besides, two histories of the registry had each opened a disk in the same epoch, and the map was rebuilt from the one in which that opening had stopped. The other opening served on, and could never be up.
A disk now opens again if the map has its opening as stopped.
