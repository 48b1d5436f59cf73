# A lost disk erases a value after it has handed that over as salvage

Kind: lost data. Status: fixed. Found by: a fresh seed.

**How it showed.** `cluster` seed 474476523593026 of commit 58442860, once in 24,093 runs. A put was acknowledged, and a later one failed and rotted in every copy. A disk that had been declared lost sent the first to two members as salvage, and was then erased.
The oracle found that two members did not have it. Rot had been aimed at the objects of every drive concerned.

**Cause.** A member that already has that salvage keeps its own copy and says that it is done. Nobody read that copy, which may have rotted unnoticed.

**Fix.** The giver has the member read its salvage. If that fails, the copy is marked, and the next pass replaces it.

**Elsewhere.** Every other way in which a disk that has left lets an object go has two members read it first. A *member* that was rolled back past the floor still drops an old value on the word of two indexes that list a later one, as an overwrite would have.

**Test.** `a_lost_disk_is_not_erased_on_the_word_of_rotten_salvage` is a scene, which failed on each of six seeds without the fix. It replaces a test that only replayed the seed.

**Cost.** One lookup and one read at each member, for each value that is handed over as salvage.
