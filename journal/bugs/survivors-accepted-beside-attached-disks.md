# `accept-survivors` gives up writes that are on attached disks

Kind: wrong answer. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Drives were restored from a backup, and the originals were then attached beside them. The command succeeded, and acknowledged keys gave 404.

## Cause

A second copy of a disk was closed without handing over. So was a disk in the wrong node. A drive that was missing when its node started was never looked for again.

## Fix

Both hand over, as a lost disk does, and the command waits for that. Neither is formatted. A node tries its missing drives every 2 s, and the command has every node try them first.

## Test

`an_original_beside_its_backup_hands_over_before_survivors_are_accepted`, `so_does_a_disk_in_the_wrong_node` and `a_drive_that_appears_after_its_node_has_started_is_opened` failed before. No test stages a drive that appears within 2 s of the command.

## Cost

A misplaced disk is read once from end to end, and its node keeps the device open.

Attacked: staged after a restore of everything, the registry too. The original, attached beside its backup, handed over versions from epochs that the map had yet to reach, and those replaced a put that had been acknowledged since.
Like any other disk, a second copy now waits for a rebuild of the registry if it has seen a later map. `an_original_that_has_seen_a_later_map_does_not_hand_over_until_the_registry_is_rebuilt` failed before. By reading, the higher version of the two histories still wins after that rebuild.
