# Pinning the null version

[A rotten failed put](bugs/a-rotten-failed-put-costs-the-null-version.md) must give way to the null version before it. That needs a higher version in its register, and the same position among its name's versions. The two were one number.
Only the last option was built.

| Option | Why not, or why |
|---|---|
| Rewrite only if no version with an id lies between | It needs no new format, but leaves every key that has such a version. |
| The holder goes back to the value that the others have | No new format either. But it may have answered "I have that or better" for a later write, and rounds and the oracle rest on no version going back. |
| Move the value to a register with an id | Clients know it as `null`, and the next put must replace it. |
| **Keep the old position in the entry's extension** | It goes wherever the attributes go. The register and the claim are unchanged. |

The extension has 41 bytes. A position in varying length can take 36, which leaves no room for a lock. Without its nonce, which a null version never has, it takes a fixed 28, and the longest lock fits.

A name's top can now fall without a tombstone, and a lower register can have the higher version. Conditional puts already caused the second, and a get that sees it scans as a listing does.

Below feature level 3 the choice was between 0.2.0's loss and a wait. Both give errors for the key. The wait destroys nothing and ends by itself, but holds back the partition's floor.
