# The oracle fails a second try at a settled key that it never made

Kind: the checks. Status: fixed. Found by: `cluster` seed 403928867590838, on which CI failed.

**How it showed.** "dogs/1 is settled, but with [NodeId(1), NodeId(3)] away it gives [Unavailable, Unavailable]".

**Cause.** One pass of settling took 0.8 s on slow drives, with `seal_every` at 0.3 s. P5 promises nothing then, so the oracle waits longer and demands that the refused key be served on a second try.
The key's tombstones were dropped during that wait. It then no longer counted as settled and was not asked for, and the oracle reported the first refusal.
That came in when the second try was [narrowed](../what-became-of-the-eased-tests.md) to the refused key.

**Fix.** A key that has only lost tombstones still counts as settled, in both tries. If a sweep writes to it, the oracle waits again, up to five times. The key must still be served, and a second refusal that has no excuse fails the run. The product is unchanged.
The first form only waited again. A second reader showed that this would hide a bug that refuses lone reads while a name has tombstones, and asked for this form.

**Test.** The seed fails before the change and passes after it, with the key served by one member. It has no scene.
