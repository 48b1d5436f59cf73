# A failed put that is handed over without a quorum

`cluster` seed 490846347630650, at 202f713a, gave a history that is not linearizable. A put of a version failed, with one copy on a disk that then left the partition. A conditional put later found it absent, and was placed below it.
Then one member crashed and another was rolled back. They get their votes back only after the former member has handed over. That looked for a later claim only if it had two voters to ask, so it handed the failed put over, which became current.

In one register a single member's answer settles this: a later conditional write with a lower version shows that the put was absent. Among versions, a later claim shows that only if the put cannot have been acknowledged and then lost.

| Option | Outcome |
|---|---|
| Wait for two voters | By reasoning, it never ends: they wait for this hand-over. |
| **Without a quorum, go by the marks** (`have_every_write`) | Chosen. Its scene fails without it, and passes on 24 seeds. |
| Believe any later conditional put that is placed below it | Not built. By reasoning, a conditional put that a hand-over has had born anew looks the same, and the last copy of an acknowledged put would be dropped. |
| Hand it over as disputed | Not built. It would give an error in both runs, and is the one to try next. |

## What is left

The guess was that the seed's remaining voter had no mark. It was wrong: **the seed still fails with the fix**. By its trace that voter was probably behind, and a scene in which it is behind fails in the same way.
That scene is [a known issue](../docs/known-issues.md#a-wrong-answer-that-is-not-fixed-yet).
