# An export saves only bytes, and the runbook then erases the disk

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

`check-disk --export` exited with 0. The folder had no headers, metadata, tags or locks, named no bucket, had other names for keys that are not ASCII, and was not flushed.

## Cause

It was written to rescue bytes, and read each object's metadata only to verify it. The runbook for a diverged disk later came to rely on it as a whole copy.

## Fix

Each line has an `ObjectDescription`, with tags that an earlier release kept apart. What cannot be described fails the command, and open uploads are named. A file has exactly its key for a name, or a number,
and those are counted. `export.json` is written after a flush of everything else. `cairn admin put-back` restores it all: [the design](../putting-an-export-back.md).

## Where else it was sought

`tools/copy_cluster.py` [had it too](a-copy-of-a-cluster-drops-versions.md). `tools/restore_folder.py` gives its copies no lock, but the locked original stays.

## Test

The three `an_export_is_put_back_*` (`cairn/tests/s3/main.rs`), and `an_export_fails_if_it_can_save_only_the_bytes_of_an_object` and
`an_export_is_flushed_before_it_is_marked_as_finished_and_so_is_the_mark` (`cairn/tests/operation/check_disk.rs`). All fail on fa590a3d. The last traces system calls; no power was cut.

## Cost

An export also takes a SHA-256 of each file, one look into the index for each null version, and a flush. `folder/` and the like now go to `numbered/`. Requests pay nothing.
