# A backup that is taken one node at a time, as the guide said, lacks objects

Kind: lost data. Status: fixed. Found by: a tester who followed the runbooks.

## How it showed

Seven nodes were stopped, copied and started in turn, and each stayed away for longer than `rebuild_after`, as it would with real drives. Every image passed `check-disk`. After a restore, 67 of 3,000 objects
that nobody had touched gave 404, and 90 in another run. `check-disk --export` showed that the 67 were in no image.

## Cause

A node that is given up gets other partitions when it returns. So a partition could move from three disks that were yet to be copied to three that had been.

## Fix

The guide was wrong. It now has `rebuild_after` raised for as long as the backup takes, and says when to begin again. Nothing in Cairn takes a backup or knows of one, so the operator must check that nothing moved.
`status` and `wait` print the epoch of the last move for that.

## Test

In `crates/sim/tests/cluster/slow_backups.rs`, seven nodes are copied in turn. With the timeout raised, `a_backup_during_which_nobody_is_given_up_has_every_object`. Without that, objects are in no image
on 20 seeds of 24: `a_backup_that_outlasts_the_rebuild_timeout_shows_moves_and_gives_errors_for_what_it_lacks`. By hand, the first run with the new steps had all 3,000 in the images, and served them after the restore.

## Cost

Two rolling restarts for each slow backup. Meanwhile a dead machine is rebuilt only after `give-up`.

Attacked: the guide had the operator compare each disk's number of partitions, but a disk that is given up and returns gets its share again, of other partitions. Hence the epoch.
And restoring such a backup gives errors. It gave [a false 404 if every map was from before the move](members-that-left-answer-for-lost-keys.md). After `accept-survivors` what is in no image does give 404, as that command warns.
