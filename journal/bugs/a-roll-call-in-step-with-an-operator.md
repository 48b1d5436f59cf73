# A node never answers a roll call while somebody keeps offering it a drive that it cannot use

Kind: hang or crash. Status: fixed. Found by: the simulator's random runs.

## How it showed

About one run of `forks` in several hundred was stuck after a rebuild of the registry, with one node unheard. The simulated operator offers every drive twice a second.

## Cause

A node cannot answer while it is opening a drive, and it looked on a timer. With the same period as the offers, every look fell into an opening.

## Fix

After its delay the node waits until no drive is being opened, and looks at that moment.

## Test

`a_useless_drive_that_is_offered_again_and_again_does_not_hold_up_the_roll_call`, in `crates/sim/tests/cluster/roll_call.rs`.

## Cost

None. Offers of several drives that overlap without any gap would still hold the answer up, for as long as they go on (reasoned).

Attacked: only read. The new wait ends whenever the opening of a drive does. Nothing was found.
