# Scraps wait for a seal that nobody asks for

Kind: healing. Status: fixed. Found by: `cluster --versions always --seed 308851858335085`, on work that followed commit a2cd6200.

**How it showed.** After everything was deleted, a disk still had a piece of a damaged copy two minutes later. No answer was wrong.

**Cause.** A scrap of a write that no member lists stays until a floor has passed it. The disk that left it asks for that seal. Here an operator had just put a blank drive in its place, and the partition had no tombstone left, so no member sealed it.

**Fix.** A sweep notes the seals that its scraps wait for, and asks for them once they have waited for five periods. To ask at once raced the giver's own, lower seal, and to ask before the next sweep interrupted a member that was discarding the write. A scene caught each.

**Test.** `the_members_ask_for_it_if_that_disk_is_gone_and_has_left_scraps`.

**Cost.** One change of the map for each such partition.
