# Reading the checks that changed for 0.3.0

A reader who wrote none of it went through every change to the cluster simulator's oracle, operator and finale, and every assertion that was removed or eased, from a4877b1b to 3dda0ea3.
The verdicts rest on reading, but for the scenes that are named. The oracle was not changed.

## Gaps that had only been read

All three are real. [A late image undid a put](bugs/a-backup-of-0-1-0-diverges.md#a-fix-that-was-unsafe), so a backup of 0.1.0 again needs an operator's word.
[A put that was sent again](bugs/a-put-that-was-sent-again-looks-failed.md) and [a claim that comes last](bugs/a-failed-put-comes-before-the-claim.md) were left open.

The last of these shows that an older excuse hides a wrong answer. Limit 3 lets a write lapse for good once two machines have gone back with the registry, even if a former disk then hands it over. It should bind again from there.

## The oracle, operator and finale

| Change | Can it hide a loss or a wrong answer? | What it can hide |
|---|---|---|
| `DisputedFailedPut` covers doubts, and acknowledged versions that at most one member had | No: it allows an error. | A needless dispute, as any one such map will do. The known issues lacked this case, and now have it. |
| `has_given_way` | Not alone. It does not ask whether the put failed, but the checks of last copies and marks do. They catch the put that was sent again. | |
| `may_have_diverged` after a lost leaf, with no rebuild | No. | A needless divergence, against P6: it does not ask for a contested write. |
| A lost mode is judged by its records | No. Two drives had flushed it, the registry was lost, and faults took every record, which is limit 1. | |
| `awaits_a_third` | No. The write is later than the last acknowledged one, and the check of last copies judges the format. | |
| A drive that "may be a missing disk" is replaced | No, as that wipe is judged too. | A needless refusal, as it asks the product's own `is_needless`. |
| The finale revives and purges | No. It revives first only after the faults that used to excuse a revival. Every other removed bucket is read as empty before any purge. | Values that are kept for no reason, which used to fail as a leak. |
| Values of removed buckets, `check_removals`, `FalseWord`, failed reads | Stricter. Any such value could be erased before. | |
| The timekeeper | No. It sets the clocks right before it accepts them, until all has been read. | A needless warning. And the check of locks still allows what two wrong clocks show, so only scenes check that a leap needs `accept-time`. |
| Settled keys are not demanded where lone reads are forbidden | No. P1 and P5 were narrowed to match. | Up to half of the runs skip that step, by the product's own `allows_lone_reads`. Scenes pin its cases. |

## The tests

None was found eased without a changed rule.

| Tests | Verdict |
|---|---|
| Removed buckets | The rule changed. "It comes back" became "it is counted, and has the value once revived", which asks more. "It is swept" became a tombstone or a purge. "Its removal was not undone" is now nearly always true, and no longer shows much. |
| Leaps of the clocks | The rule changed from a wait to a refusal. The scenes of leaps back were merged, and each runs with and without one right clock. Those of the last wrong clock went with their rule. |
| A survivor that crashes under `--never-restored` | Service was given up to end a wrong answer. One passing test became a known issue, and another needs `declare-lost`. The promises say so. |
| Lone members | Two known issues became passing tests, and stay as known issues for a false word. Scenes run by default as in the middle of an upgrade, with lone reads allowed. |
| `put-back` | It writes only into new buckets. The tests check the whole list of differences, and that the old bucket is unchanged. |
| Hosts, quotas, sandboxed pages | Each known issue became an assertion of the refusal. |
| Version 2 links | They are off by default, and their three known issues went. What is left with them on is tested by signature only. Most tests of intruders run with them on, so few run on the default. |
