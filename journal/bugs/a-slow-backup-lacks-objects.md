# A backup that is taken one node at a time, as the guide said, lacks objects

Kind: lost data. Status: fixed.

## How it showed

Seven nodes were stopped, copied and started in turn, and each stayed away for longer than `rebuild_after`, as it would with real drives. Every image passed `check-disk`. After a restore, 67 of 3,000 objects
that nobody had touched gave 404, and 90 in another run. `check-disk --export` showed that the 67 were in no image.

## Cause

A node that is given up gets other partitions when it returns. So a partition could move from three disks that were yet to be copied to three that had been.

## Fix

The guide was wrong. It now has `rebuild_after` raised for as long as the backup takes, and says when to begin again. Nothing in Cairn takes a backup or knows of one, so nothing checks that this was done.

## Test

By hand only, as no code changed: the same run with the new steps had all 3,000 in the images, and served them after the restore.

## Cost

Two rolling restarts for each slow backup. Meanwhile a dead machine is rebuilt only after `give-up`.
