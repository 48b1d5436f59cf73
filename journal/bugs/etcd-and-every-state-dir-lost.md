# With etcd and every `state_dir` lost, intact disks cannot be used again

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Three machines lost their system drives, which also held etcd. No node answered `rebuild-registry`.

## Cause

Only a saved map can found the registry anew, and the only ones were in `state_dir`.

## Fix

Each disk keeps a copy of the map, replaced at most every ten minutes. A node with no saved map that finds the registry empty starts from the best copy on its disks, which it reads without writing to them. The rest is a rebuild from old folders. The copy has no access keys and no rights, so that a drive which is sent back gives none away.

## Test

`the_disks_alone_bring_back_a_cluster_that_has_lost_etcd_and_every_state_dir`, on real processes, failed before. The simulator does not write or read these copies.

## Cost

One object of the map's size on each disk. Access keys must be made anew, and if floors have risen since the copy, partitions are in doubt until `accept-survivors`. A disk of an older release has no copy until it has served under this one.

Attacked: only read. Nothing was found.
