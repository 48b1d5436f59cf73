# Deletes that hide nothing use up the room that is kept for markers

Kind: errors. Status: fixed. Found by: a tester of users' requests.

**How it showed.** On full disks, one versioned key was deleted 5,661 times. Then the first deletes of all 4,684 other objects got 507. Deletes of absent keys did the same, even in a bucket without versioning.

**Cause.** `room_for_entry` counted the markers' room as free for every entry.

**Fix.** It is free only for a delete that hides an object, and for the claims that end something. Other deletes get their eighth of the headroom, and then 507. Those that hide an object may use a quarter, so that the others cannot crowd out the last of them.
A member that has missed the object takes its marker for one that hides nothing, and may refuse it until it has caught up.

**Test.** `markers_that_hide_nothing_leave_the_room_for_those_that_do`.

**Cost.** Once puts have no room, such a delete looks up the name's current version on each member. That was not timed.
