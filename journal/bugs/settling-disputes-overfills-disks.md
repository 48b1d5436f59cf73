# `settle-disputes` asks for no room

Kind: lasting errors. Status: fixed. Found by: a tester of backups.

## How it showed

Keeping 11,500 disputed objects with long keys took full disks from 96% to 103%, and two of three fell behind.

## Cause

Each verdict is a claim, which takes an entry. Unlike a conditional delete, it did not ask for room.

## Fix

Both verdicts call `require_room_for_claim`. What has no room is left and named.

## Where else it was sought

Conditional deletes, deletes by id, completions and expiries already make that call.

## Test

None in the project. The tester's case was run again.

## Cost

On full disks, other objects must be deleted first. Otherwise no further call is made.
