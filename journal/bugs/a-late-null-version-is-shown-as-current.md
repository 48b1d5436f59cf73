# A null version that lands late is shown as current

Kind: wrong answer. Status: fixed. Found by: a fresh seed in CI.

**How it showed.** `cluster` seed 358352935507875, at 747fa625, gave a history that is not linearizable. A put failed with one copy while versioning was suspended, and versioning was enabled.
A listing found that copy, and took 0.6 s to write it back. Meanwhile a get showed a newer version with an id, and after that a get of `null` still gave the value before. The listing then showed the failed put as current, which it never was.

**Cause.** A read learned that nothing stood above the null version before that was on a quorum, and did not look again. The second look was only for tombstones and tags, also in 0.2.0.
The first guesses were wrong: pinning, hand-overs and the barrier of modes have no part in the scenes that show it.

**Fix.** A get or a listing also looks again if its answer is a null version from before the last change of mode (`may_be_late`). It need not if all three members had it when first asked, or the floor has passed it.
Nor need a get whose node knew it to be committed before the read began.

**Elsewhere.** The seed showed a listing. Gets had the same fault, and conditions and tags read through the same code.
A version with an id can land late too. No client can ask for it by id before it is shown, so only a listing of versions can have missed it, as [the promises](../../docs/promises.md#with-versioning) allow.
A second look at those was not built: by reasoning, a stream of puts could then keep a get from finishing.
A conditional write is dated by its birth, which a hand-over renews. So a failed one that is handed over after the change of mode gets no second look on this ground. No run has shown that, and it has no scene.

**Test.** `a_get_does_not_show_a_null_version_that_landed_beneath_a_newer_one`, and the same for a listing. Both fail without `Rule::SecondLook`.

**Cost.** None in a bucket that never had versions, or while all three members answer alike. Otherwise a node's first get of such a version takes one more round of `Stat`, and a listing scans again from the first such name of its page.
