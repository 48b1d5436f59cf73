# The oracle takes an older mode for a record of a newer one

Kind: checks. Status: fixed. Found by: fresh seeds of `cluster`, on commit 31f50de7.

**How it showed.** `cairn-sim cluster --versions always --seed 343784452604055`: "a write went by a mode that the bucket was not in".

**Cause.** Versioning was enabled, suspended at 0.92 s, and enabled again at 1.86 s. At 3.28 s the registry and every folder and drive went back to 0.92 s, so a put made a `null` version.
That is the [first limit](../../docs/promises.md#where-a-wrong-answer-is-possible). But what was restored still had the entry of the first enabling, which the suspension outdates, and the oracle took that for a record of the second.

**Fix.** An entry that a map had before the change began is no record of it, unless a map had it during the change too.

**Test.** The seed. It has no scene.

**Cost.** None.
