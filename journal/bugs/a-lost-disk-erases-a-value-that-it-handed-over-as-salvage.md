# A lost disk erases a value after it has handed that over as salvage

Kind: lost data. Status: open. Found by: a fresh seed.

**How it showed.** `cluster` seed 474476523593026 of commit 58442860, once in 24,093 runs. A put was acknowledged, and a later one failed and rotted in every copy. A disk that had been declared lost sent the first to two members as salvage, and was then erased.
The oracle found that two members did not have it. Rot had been aimed at the objects of every drive concerned.

**Cause.** Not confirmed. The trace shows no check of the members' salvaged copies, so a member may have answered for one that had rotted unnoticed.

**Attempts.** None.

**Test.** None yet.
