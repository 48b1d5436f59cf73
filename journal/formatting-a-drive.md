# When a drive may be formatted

**The problem.** `replace`, `add` and `dev` had erased last copies, and [each fix](bugs/replace-erases-the-last-good-copy.md) had added a guard or a timer.
The review of commit 13063706 proposed one rule: record each drive's serial number, format another drive at once, and the same one only when it is proved needless.

## What was left

Each path to a format was read against the guards that were there.

| The drive | The guard | What was left |
|---|---|---|
| Reads as zeros | It must read back a trial write. | A timer still had it recorded as lost after ten minutes. |
| Can be read | It hands over. | Only deleting an unreadable object, or another drive, ended the wait. A locked object cannot be deleted. |
| Cannot be read | The members of the disks that were lost *at its path* read their copies back. | **A drive at another path was erased unchecked**, such as one that was moved out of a dead machine, or whose name changed at a reboot. |
| The same | No member may have damage. | The refusal named no object. A damaged claim refused for good: it is made void only when three members answer, and the third waited for this drive. A random run was stuck on that. |
| A foreign block device, under `dev` | The same as if it could not be read | It was erased. |

## The rule

- **Blank is what reads back a trial.** A drive that turns to zeros in use gets the trial at once. If it fails, it is a failing drive like any other, for however long. The timer and its state are gone.
- **A drive that cannot be read may be any missing disk**: one that is not up, on any node, or one of this node's that was found nowhere. Each of those must be needless by the marks, and its partitions' members read their copies back.
  They stop reading a partition once it is rebuilt. A member that reports damage has its keys listed, so that the refusal can name one.
- **Claims do not count.** A disk that hands over keeps no unreadable claim either.
- **`replace --give-up BUCKET/KEY`** takes one object out of these checks, for one attempt.
- **`dev` formats a block device only if it is blank, or its label shows a disk of this cluster** that has handed over.

## Options

| Option | Why not |
|---|---|
| Serial numbers in the map | A virtual disk or a file may have none, or keep it over a restore, so the read-back is needed anyway. They would spare it only for a used drive from elsewhere, which can be wiped instead. They cost a new `Change`, and would make a wiped disk of `dev` wait. |
| Read back every partition | It needs no suspects, but is a scrub of the whole cluster for one drive. |
| Suspect only this node's disks | It misses the moved drive, which the runbook itself advises. |
| `--force` | The operator would not know what is given up. |

**Cost.** While any node is away, `replace` of a drive that is neither blank nor readable reads two copies of that node's partitions. This was not timed. A blank drive never waits.

**What is left.** A drive that reads the trial back, and in the same read gives zeros for the superblocks beside it, passes for blank. Known damage is learnt from the nodes' reports, which are a second old.

**Tests.** `sim/tests/cluster/disks/needless_drives.rs` and `zeros.rs`, and `cairn/tests/operation/block_devices.rs`, which needs root. The simulated operator uses `--give-up` before it fetches a blank drive.
