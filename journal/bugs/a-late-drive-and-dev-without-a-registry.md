# A drive that appears late is never opened, and `dev` with a lost registry writes no `cluster.json`

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

A drive that appeared 2 s after its node had started stayed unused. With its registry lost, `cairn dev` asked for a rebuild, and the command could not find the cluster.

## Cause

Paths were opened only at the start and by `add`. `dev` wrote the file only once its nodes served or lacked a quorum.

## Fix

A node tries the paths that failed to open every 2 s, if its file still lists them and no earlier attempt hangs. `dev` also writes the file when its nodes have asked for a rebuild for 10 s.

## Test

`a_drive_that_appears_after_its_node_has_started_is_opened` and `a_deleted_registry_is_not_founded_again_but_rebuilt_from_the_nodes`. Both failed before.

## Cost

None.
