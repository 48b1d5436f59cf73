# A copy whose client has hung up runs on, and its retry gets 507

Kind: errors. Status: fixed. Found by: a tester of users' requests.

**How it showed.** pyarrow gave up on the copy of 300 MiB after 3 s and tried again. That got 507, on disks that were a third full.

**Cause.** A copy has no body that would break off, and looked for its client only at the commit. Until then it kept its room.

**Fix.** It looks before each window.

**Test.** `a_copy_whose_client_has_left_ends_and_leaves_its_room_to_the_retry`.

**Cost.** One look at the socket for each MiB that is copied, which was not timed. A client that gives up on every try still gets no copy.
