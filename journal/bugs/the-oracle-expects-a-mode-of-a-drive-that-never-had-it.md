# The oracle expects a mode of a drive that never had it

Kind: checks. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** `cairn-sim restores --seed 507134636526094`: "a write went by a mode that the bucket was not in".

**Cause.** It was first taken for a rebuild that had ignored a disk's catalog. The trace shows otherwise. n4 crashed at 0.83 s, and stayed down until 4.47 s. Versioning was enabled, and acknowledged at 1.25 s, when the other three had flushed it.
At 1.30 s the registry and those three machines went back to before that. n4's drive had never had the mode, and its saved map was of epoch 13, three before the first attempt to set it.
n4 knew only that the registry had gone back, by a vow, which does not say what changed.

That is the [first limit](../../docs/promises.md#where-a-wrong-answer-is-possible): every disk that flushed the change has lost it, and the registry too. To prevent it, a change would need every node, where it is promised to need quorums.
The oracle applied that limit to a mode only if every drive had gone back, whether it had had the mode or not.

**Fix.** It now also passes over a drive whose node was down from before the change until after the registry's loss, and which has flushed no entry with that mode since. A node that was running is not excused.

**Where else it was sought.** The same limit for objects already asks only about the drives that flushed the write.

**Test.** `a_mode_is_forgotten_only_if_every_drive_that_flushed_it_goes_back`, in `crates/sim/tests/cluster/versions/modes.rs`, fails with the old oracle. It also shows that Cairn keeps the mode if the node was up.
`a_mode_that_one_drive_still_has_is_not_excused` shows that the oracle still catches a build that does not.

**Cost.** None.
