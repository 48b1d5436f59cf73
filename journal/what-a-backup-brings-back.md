# What a backup brings back

**The problem.** A backup by the guide, restored with nothing else left, [had no keys, rights or rules](bugs/a-backup-lacks-keys-and-rules.md), and [could not be listed](bugs/a-restored-backup-cannot-be-listed.md).
Of each table below, only the chosen rows were built.

## Keys, rights and rules

| Option | Verdict |
|---|---|
| Keep them on the disks | A drive that leaves the building would have every secret. |
| Copy each `state_dir` with its images | It needs no code. But it turns every restore into one of whole machines, and to put one back beside a living etcd is what the runbooks warn of. |
| **A file of their own** | Chosen. It is restored by ordinary changes of the map, so it also works below level 3. |

Each item has the count of its withdrawals, as the catalog does. An item is left if the map has a higher count, so an old file or a second run undoes no later revocation.
The count itself is restored too. Without that, a withdrawal after the restore could still have a lower count than the file.
That was not enough: [the counts can be of two histories](bugs/restored-settings-undo-later-changes.md), and [a rule depends on settings that the file lacked](bugs/a-rule-is-restored-without-its-versioning.md).

## Uploads that a lost rule kept

| Option | Verdict |
|---|---|
| Spare all uploads for one lifetime after a rebuild | The data still goes if the operator is slow. It is used only below level 3. |
| Spare for ever what was begun before a rebuild | Every rebuild would leak abandoned uploads in every bucket. |
| Keep the rules on the disks | Rules that delete would come back unasked from old images. |
| **Keep on the disks whether there should be such a rule** | Chosen. It is a count that is odd while there should be, so copies merge by the highest, as all counts do. |

That count goes by the map's level and not by its active level. Rules from before are noted by the raise itself, and one that was set before its ratification would otherwise be missed.

## Disputes

To keep a disputed version writes it again one step higher, by a claim, as a change of its lock does. So it keeps its id, date and lock, undoes no client's write, and needs no new message of the protocol.
Each disk counts its disputes beside its digests. A list of their keys there was turned down, as there can be millions. So to list them reads the index of each disk that has any.
They are an outage in `status` and no trouble, since `wait` would otherwise never end before the step that settles them.

## A wrong guess

That a backup under deletes must give disputes. The first test expected 152 and found none. The copy of the map that a stopping node writes, which was meant for [growth](bugs/a-rebuild-after-growth-takes-an-old-map.md),
also has the floors, and shows the earlier images to be old. They then catch up as any restored disk does. Disputes now take [more than three nodes](bugs/a-restored-backup-cannot-be-listed.md#what-is-left), snapshots of running nodes, images of an earlier release, or a floor that rises just as the last node stops.
