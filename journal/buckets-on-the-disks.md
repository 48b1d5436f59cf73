# Buckets on the disks

**The problem.** In 4 of 1.8 million simulated runs a rebuilt registry lacked a bucket, and acknowledged objects that were still on their disks read
as absent (8355000657, 8440001493, 8524001690 and 8210000734, at cc30367). A key names its bucket only by an id. The name was in the registry and in the nodes'
folders, and nowhere else.

We had written this down as needing a folder that goes back. That was wrong: in 8524001690 the registry was restored after a power cut, and the best saved map was one epoch short of the bucket. A
bucket takes puts as soon as it is ratified, and ratifying saves only a vow, which says that something is missing but not what. The creation's own answer waited for a saved
map, but another client's put did not.

**Why the checks missed it.** Every scene with a restored registry used the bucket that the cluster was founded with. The random runs do create buckets, but the window is short.

**Options.** Only the last was built; the others fell to reasoning.

| | Why not |
|---|---|
| A replica saves the map before its first write to a new bucket. | It leaves the runs in which folders go back. |
| The vow is kept on the disks too. | It finds the loss out, and has nothing to repair it from. |
| The whole map is kept on every disk. | Megabytes on each disk for each change of shape, which a full disk cannot take, and the keys' secrets on every drive. And if a disk turns up after most nodes have gone on from an older map, there are two ratified maps and no way to merge them. |
| The rebuild asks the disks which bucket ids they have. | An id is not a name. And a restored registry that every node follows is never rebuilt. |
| **Each disk keeps a catalog of facts that never stop being true.** | Chosen. |

Creations, removals and revocations only accumulate, so copies of any age merge in any order, and a disk that returns after a month needs no case of its own.
[healing.md](../crates/recovery/README.md#the-catalog) has the rules.

**What thinking found.**

- Getting the bucket back is not enough. Until its disks have opened, a node would still say that there is no such bucket, and let the name be taken. So that answer needs most nodes.
- A majority is not enough either. A node that was wiped and one that was down for the creation denied a bucket that the third still had (24 of 24 seeds). Such nodes now count only once a disk of theirs votes.
- Ids came from a counter, so a restored registry could give one to a second bucket, whose owner would see the first one's objects. They now have a hash in their low half.
- My first plan was to carry out a removal that a disk remembers. But the bucket may have taken acknowledged writes since it came back, and that would destroy them. It is renamed instead.

**Each part is needed.** The scenes of `catalogs.rs` run on 24 seeds each. Of the first five, without the recall, all fail on every seed. Without the check with most nodes, two do. Without
the flush before a disk's first write, one does. That scene at first passed without it, because the controller ratified the bucket behind the script's back and the disks recorded it unasked.

**What it costs.** A write looks its bucket up in a set. Each disk has one index entry for each bucket that there has been, and each revoked key. Creating or removing a bucket, revoking a key,
listing the buckets and `NoSuchBucket` each take calls to most nodes, and fail without them; requests that arrive together share the calls. None of this was timed.

**What is left.** Grants, CORS rules and new access keys are not in the catalog, as they can be taken back and would need an order between histories. If the registry and the folders all go back, they are lost. Their [withdrawals](bugs/a-withdrawn-right-returns.md) were added later. If most nodes go back whole, disks and all, with the registry, they cannot tell that from the day of the backup until a disk that knows better opens.

## What a second look found

Just after a rebuild, and before any disk had opened, a revoked key was accepted and a removed bucket was found under its name, each on 24 seeds of 24. Look-ups now confirm the catalog with most nodes while
the roll call lasts. Under a registry that is restored and not rebuilt there is no roll call, and the key was still accepted (24 of 24). Only a node that has started can follow such a
registry, so each now confirms the catalog once before its first look-up. The price is that a node which starts while half of the nodes are away serves nothing.

**A removed bucket without its tombstones** (9112006156, at 5e7bcfd). Disks drop a removed bucket's tombstones with it, and a rebuilt map can have the bucket back. A disk that had missed a delete
then has the only word on that key. Only the last option was built.

| | Why not |
|---|---|
| Let the removal win. | It destroys what was acknowledged since the bucket came back. |
| Let it win only once most nodes have flushed it. | The same, if those nodes go back whole. |
| Doubt only the versions from before the recall. | A restored registry uses epochs again, so a version from before the removal can look newer. |
| **Doubt the whole bucket for good, and have a disk flush the removal before it drops a tombstone.** | Chosen. Nothing is destroyed, and nothing is answered wrongly. |

The doubt needs a catalog entry of its own. A disk used to forget the removal once the bucket was renamed, so a second restore would have undone it. Keeping the removal instead would
have destroyed the later writes under a map that lacks the bucket.

**A behind record that only the disks could remember** (9317010373, at 66af3b0). Two members took a put while the third was on record as behind. Then the registry and both their folders went back to before
the record. Neither disk had raised its stamp since, so both opened, and each caught up with the unmarked third. A vow covers this, but was kept only in the folder. Now the disk keeps one
too, and asks for a rebuild as it does for its stamp. At first every write in a later epoch raised it. The write then waited for a second flush, and in an existing test a slightly slow disk was put on record for that.
Now only a write that some seat is excused from does, so a healthy cluster writes nothing more. It was not timed.

The scenes of both failed before, the second on 24 seeds of 24.

## A floor that only the map remembered

An audit on real processes saw an acknowledged delete revert with no disk harmed. A disk missed the delete and was replaced, the members dropped the tombstone, and then the registry was lost
and all folders went back. The rebuilt map seated the old disk again, and its value was copied to the others. We had made a floor's rise a change of shape, which holds only while some folder stays current, and
no scene turned all folders back across one. The new scene in `roll_call.rs` failed on 24 seeds of 24. Only the last option was built.

| | Why not |
|---|---|
| Put the floor back. | It means something only with the members that settled it, and those are forgotten too. |
| Keep each partition's floor on its disks, and doubt only those partitions. | A write for each partition and rise, and cases for splits and for floors that fall. Wherever keys are deleted, floors rise every ten minutes, so it would spare few. |
| Compare the disk's epoch with that of the copy. | A restored registry can come as far by another way. |
| **Keep the epoch of the last rise, and doubt everything if a rebuild has skipped it.** | Chosen. It is one flush for each pass that drops tombstones, which was not timed. |

The doubt is cast even if no disk missed a delete. It is not cast if every disk that dropped a tombstone is gone, or if the registry was restored and written to until some floor rose
later than the forgotten one. Each partition's floor is [now kept on its disks too](bugs/accepting-after-a-forgotten-floor.md), as accepting that doubt brought deleted values back.

On 2 of the 24 seeds the rebuild was refused for ever, with or without that cure. The node that was asked had never heard of the one with the best map, and the one it chose could only refuse. That one now passes the
request on.

## Found on the way

The new ids moved the timing of one scene, in which the sweep then finished a conditional write whose coordinator was still at work. The client got an error for a write that had
succeeded. With a sweep every 20 ms, 18 of 24 seeds failed. The sweep now settles only claims that have stood still for the term of a lock.
