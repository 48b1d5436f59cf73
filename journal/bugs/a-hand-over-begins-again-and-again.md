# Under load, a lost disk's hand-over begins again and again

Kind: hang or crash. Status: fixed. Found by: the independent check of the promises.

## How it showed

On three real processes, 3 times of 3. A disk that could still be read was declared lost. While clients worked and removed buckets, `replace` was refused, as the disk had not handed over. It was through 13 s after the load had stopped.

## Cause

With only two members left, each key is settled with calls that are good in one epoch. One call that met the end of an epoch, or one key that a client deleted between two calls, failed its partition, and the next pass began with the first key.
A real disk's pass lasts longer than an epoch does.

## Fix

Such a key is settled again from the start, with the newer map, and the pass goes on.

## Test

`a_hand_over_does_not_begin_again_because_an_epoch_has_ended` and `a_hand_over_does_not_begin_again_because_a_client_has_deleted_a_key`.

## Cost

A member that keeps calling the epoch stale holds up 32 keys for ten seconds. A pass that fails for another reason, such as a member's restart, still begins with the first key.

Attacked, by reading: a second try asks everything again, as the next pass would, and erasing still waits for the last look at the map. The tries of a key end at one deadline. Nothing broke.
