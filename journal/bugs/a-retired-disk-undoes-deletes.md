# A retired disk brings deleted objects back once a partition has lost all its settled members

Kind: wrong answer. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** A node died, and was rebuilt and forgotten. Forty objects were deleted, and their tombstones dropped. The node booted again with its old disk. Later all three current disks were
declared lost, though intact, and the survivors accepted. Between 25 and 33 of the deleted objects were served again, undisputed.

**Cause.** With no settled member left, the floor falls to zero, and an old disk's values are handed over as live. The lost disks had noted the floor and lacked those values, which shows that they were deleted.
But such notes counted only after a rebuild of the registry.

**Fix.** A floor that has fallen is a forgotten floor too (`Map::forgotten_floors_end`). The map already shows it, as a floor of zero that has risen before, so there is no new field or message. A disk that had settled it makes witnesses
of the new members, and what it lacks below it becomes disputed. A lost disk also hands over again when a floor falls, as it may have no key there that would make it do so.

Two other ways fell to reasoning. To keep the floor would drop the last copies on a backup. To dispute all that an old disk brings would fail every live object where that disk is all there is.

**Where else.** Four more places took "before the last rebuild" for "may be disputed": a member's copies, the hand-over of uploads and claims, old claims in a doubt, and the second merge before an acceptance. All now ask the same function.
Three restored members of different ages had the same bug. Uploads and claims have no scene of their own here.

**Test.** The four scenes of `losses/fallen_floors.rs`. Three failed on 24 seeds of 24 before the fix, and the one with no keys fails without the second hand-over.
The oracle allowed a dead value to be disputed only after a rebuild or an acceptance. It now also allows that below a floor that has fallen, but never for the last acknowledged write.

**Cost.** Such an object gives `PossiblyStale` and not 404, as do listings that reach it, until it is deleted again. An acceptance after a fall merges twice. Each copy between disks hashes its key once more, which was not timed.

## What is left

If every disk that had settled the floor is destroyed or out of reach, nothing shows the delete, and the object returns as `accept-survivors` warns. Nodes of release 0.2.0 act on no such note.
