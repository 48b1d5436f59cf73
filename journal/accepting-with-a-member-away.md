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
