# Putting an export back

The runbook for a diverged disk exports it, erases it, and puts its objects back. [The export had only bytes](bugs/an-export-saves-only-bytes.md), and no command put it back.
Only the chosen design was built. The others were ruled out by reading, so there are no numbers.

## How objects go back

| Way | For | Against |
|---|---|---|
| A script over S3 | No new endpoint. | S3 refuses a retention that has ended, and some metadata that it gave out. An ETag of parts takes the same parts again. A rescue would need Python and boto3. |
| The stored record, as it is | Nothing can be left out. | Nobody can read the export without Cairn, and a node would store bytes unchecked. |
| **A description in JSON, through the admin port** | Readable, checked on the way in, and one write for each version. | A new field must be added to it. The records are taken apart by name, so the compiler says so. |

Old version ids and dates are not kept. An id is a place in the key's order, and a write beneath later ones, or under a floor, would need a new rule of the protocol.
For the same reason a version is a new one to its bucket, and gets the default retention if it has none.

## What is written

Nothing says which side of a divergence wrote later. So by default a key is left, and named, unless it is empty, or its current version has the id of a line that is older than all that is to be written.
At first a likeness was enough. [That was wrong](bugs/put-back-undoes-later-writes.md): a client's write looks just like an earlier run's.
A log of the ids that a run wrote would let the next go on unasked. It was not built: the export may be read-only, and a write whose answer is lost is in no log.

Each write is conditional on what was seen, so a client's put in between is not undone either. Unlike a client's, the condition [sees markers too](bugs/put-back-covers-a-concurrent-marker.md).

A second run must add nothing, or it would pile up locked copies. With new ids, a version can only be known by its description. Each held version stands for one line at most,
so a value that was put twice comes back twice. After an older version is written, the newest is written again, to be current.
A test cuts a run short after every step, for all histories of up to four versions.

A delete in a bucket without versions leaves nothing lasting. At first, whatever the other side had deleted came back, and the manual said so. [That destroyed live objects](bugs/put-back-undoes-the-kept-sides-deletes.md).

## Whose write a line is

| Way | Outcome |
|---|---|
| Look for the cluster's tombstone | Ruled out. It is swept once a floor passes it, and the runbook replaces a disk first. |
| Compare dates | Ruled out. Nothing records when the backup was taken, and clocks may be wrong. |
| One parting, from the map's own timeline | Ruled out. The map may have been rebuilt from a copy of the side that then diverged. |
| One parting, from the nearest history that the rebuild admitted | Ruled out. Another disk of the diverged side may have been admitted, in other partitions. |
| **For each partition, how far any admitted history has had the disk's writes** | Built, in `admin/parting.rs`. The map has all that it needs. |

A backup of running machines falls within an epoch, so a write of a shared epoch may still be one side's alone. Three things follow:

- A line of a shared epoch that the cluster lacks is named, and not skipped. The cluster may also have lost it.
- An object of a shared epoch in the cluster is not destroyed unasked. The message says that only the disk's side seems to have written the key.
- A line of a shared epoch is skipped if the cluster has a higher write of that version, whatever the flags. The cluster would have ordered them so, had it admitted the disk.

A change of tags or of a lock counts as old as the write that it stands on, or it would bring deleted bytes back. Without versioning, a conditional put over an old value looks the same, and is named too.
After a second rebuild, or with no timeline, nothing may be known to be the disk's own. All that is missing then takes `--disputed`.

The disk's deletes are named and not repeated, since `put-back` should destroy nothing by itself. Those whose tombstones were swept could be found by listing the cluster against the disk's floors. That was not built.

## Flushing

One `syncfs` covers millions of small files, where an `fsync` of each would take hours on a hard disk. `export.json` comes after it and counts the lines, so an export or a copy that was cut short is refused.
