# A repair that cannot succeed rewrites the disks for ever

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** One block near the end of an object of 100 MiB rotted in every copy. With no client, each disk then wrote 1,503 MiB in 30 s.

**Cause.** A long copy is written as it arrives, and a repair is tried every 5 s from each of three members.

**Fix.** A disk remembers where damage ended a copy. The next copy of that version first asks for that block, and writes nothing unless some member has it.
Longer pauses would only have slowed the wear, and would delay the repair when a peer with the block returns.

**Where else.** Rounds, read repairs and salvages copy in the same way, so the check is in `stage_body`, which they share. A short object was never written before it was whole.

**Test.** `a_repair_writes_nothing_more_until_the_block_that_it_lacked_can_be_had`.

**Cost.** One more small read for a copy that succeeds after a failure. Each try still reads the object's first window from each member, and the first try after a disk opens still writes.
