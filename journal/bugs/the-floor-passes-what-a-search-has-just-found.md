# The floor passes an event that a search has only just found

Kind: an event could be lost. Status: fixed. Found by: `cluster` seed 460215826903043, at commit a5333e98.

**The run.** A move made a disk the owner of a partition, so it searched its index. Its round ended first, and waited for the search. That found three writes, and the round at once settled the seal.
The floor then rose before they were delivered or spooled. Had the owner crashed just then, no search would have found them again.

**Cause.** A round waits for the notes that are older than its end. A search dated its notes by when it found them, so they passed for writes that had come after the round.

**Fix.** A round also waits for the notes up to the last that a search has made.

**Why it was rare.** The search must outlast the round, and the reads and the delivery must outlast the rounds of both other members. With a large index the first is the rule.

**Test.** `the_floor_waits_for_what_a_search_finds_after_the_round`, which fails without the fix.
