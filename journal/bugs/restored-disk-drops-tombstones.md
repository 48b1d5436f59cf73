# A restored disk drops its tombstones before it has caught up, and deleted values return

Kind: wrong answer. Status: fixed. Found by: the simulator's random runs.

## How it showed

`cairn-sim cluster --seed 9741017460`, at 13e223f. All three disks were restored, and only one image had a delete. That disk opened first and dropped the tombstone. Once the survivors were accepted, the value was back.

## Cause

The map still had a floor above the tombstone, as the other two roll-backs were not yet on record. When they were, the floor fell, and the tombstone would have been the only word on its key.

## Fix

A member that was rolled back drops no tombstone until its round has ended. A former member or a lost disk drops an old tombstone only once two members have answered for its key, one of which has not lost its writes, and the map shows that none has opened again since.

## Test

`a_restored_disk_keeps_its_tombstones_until_it_has_caught_up` acts the seed out, and `a_former_member_keeps_its_tombstones_while_the_members_do_not_answer` is its neighbour.
The simulator's check of marks took such a kept tombstone for a missed write. It now goes by what the replica answers, which is that it has nothing.

## Cost

Tombstones take their room a little longer. Not measured.

Attacked: staged with two members replaced by empty disks, while the third was rolled back and not yet on record. The former member took the answers of the empty ones, and dropped its tombstone. Mended, with `a_former_member_keeps_its_tombstones_while_only_new_members_answer`, which failed before.
