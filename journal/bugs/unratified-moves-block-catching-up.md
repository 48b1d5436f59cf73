# Moves that cannot be ratified keep members from catching up

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Three of six nodes died and were given up, and one of the others restarted. It never got its vote back, and two thirds of the keys that had been readable gave errors.

## Cause

The controller started moves with no majority. A round, and a replica with no vote, waited until the last change of seats in the partition was ratified; and one such partition held up the disk's whole round.

## Fix

The wait is there so that a rebuilt registry knows every disk that has keys, and lacks at most the end of one move. Only a disk that is new to the partition can break that. So members that have stayed since the last ratified shape
have their rounds with each other, as they could in a history with no such change (`Map::seat_rests_on`). Disks that are joining or on probation still wait, as do all after a rebuild of the registry. A reseated disk is now on probation too.

The controller also starts and cancels no move unless it hears from a majority that can save a vow, and starts none beside a member that is on probation.

The model ratifies every change at once, so it does not check this rule. It rests on the argument above and on the simulator's forks.

## Test

In `crates/sim/tests/cluster/no_majority.rs`: `no_move_starts_without_a_majority`, `no_move_starts_until_the_end_of_the_last_one_is_ratified`,
`a_member_catches_up_while_the_start_of_a_move_is_not_ratified` and `a_member_catches_up_while_the_end_of_a_move_is_not_ratified`.

## Cost

`Reseat` adds entries to the map until it is ratified. A node that cannot report is not counted towards the majority for moves, though it might vow.

Attacked: staged a catch-up and a put beside an unratified end of a move, and then a registry and folders that lack that end. It held (`what_members_do_while_the_end_of_a_move_is_not_ratified_outlasts_a_restored_registry`).
Two histories that are both written to were only reasoned about. By reading: a `Reseat` by commit 13e223f puts nobody on probation, so one that is unratified at the upgrade is not waited for. The upgrade's first step rules that out.
