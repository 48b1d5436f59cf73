# The oracle misses the loss of a mode that was outdated first

Kind: checks. Status: fixed. Found by: fresh seeds of `cluster`, on commit 31f50de7.

**How it showed.** `cairn-sim cluster --versions always --seed 370769034585620`: "a write went by a mode that the bucket was not in".

**Cause.** A bucket got versioning at 2.52 s and was removed at 2.59 s. At 2.76 s the registry and every folder and drive went back to before both, so a put made a `null` version.
That is the [first limit](../../docs/promises.md#where-a-wrong-answer-is-possible). But the oracle demanded that a fault take the mode's entry from each drive, and a drive rightly erases that once it has noted the removal. A later mode does the same.

**Fix.** The mode also counts as lost if faults have taken every entry of that bucket's mode or removal since the change, from the registry and from every folder and drive. A drive that erases the last such entry by itself is still not excused.

**Test.** The seed. It has no scene.

**Cost.** None.
