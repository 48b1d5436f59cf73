# Hunting seeds

**The problem.** CI runs 43,520 fresh seeds of `cluster`, and had refused three submissions in a row for one of them. On that work about one seed in 26,000 failed,
so four runs of CI in five would. At one in 400,000, nine in ten pass. The counts and the oracle stay as strict, so the only way is to run far more seeds than CI, and mend each cause.

## What was taken

The review of commit 13063706 had prototypes. Its figures are marked *(review)*, and were not measured again.

| | Gain by itself | Taken |
|---|---|---|
| Simulated reads share their bytes; fewer iterators over the map's trail | 2 to 3% *(review)* | Yes |
| An autopsy drops its store until somebody reads from it | 6 to 8%, and half the memory *(review)* | Yes |
| 16,384 autopsies are kept, not 1,024 | The dearest seeds, from 24 s to 4 s *(review)* | Yes |
| An allocator that hands out the block freed last | 3 to 4% *(review)* | No: it needs unsafe code |
| Alarms in a heap | Under 1% *(review)* | No |
| `--force`, and two biased campaigns | They reach the oracle's excuses up to seven times as often *(review)* | Yes. A misspelt knob is now refused |
| `--shrink`, `--ledger` | Quicker tracing | Yes |

`cargo xtask hunt` gives each core one process at a time, for a minute, and chooses the campaign that is furthest behind its share.
One process with many threads was the other way. But a panic ends a release build, and a few seeds take a hundred times as long as the median, which would idle the other threads at the end of each campaign.

## A profile-guided build

| Build | Result |
|---|---|
| A profile, with thin LTO | rustc 1.95 crashes in the final link, also after the split of `cluster`. The guess that the one huge crate was the cause was wrong. |
| A profile, with no LTO | **This is `--profdata`.** 100 seeds took 37.3 processor seconds, against 39.6 for a plain release build. |
| A profile, with fat LTO and one unit of code | 1.5 times as fast, but 19 minutes for each build *(review)*. A hunt that follows every merge cannot wait for that, so it was not built. |

The second row is one pair of runs on an overloaded machine, and the plain build lacked the changes above. So **no gain of `--profdata` is shown**. Measure it on idle cores, and use fat LTO or remove it.

## The rate at each stage

"Biased" is the two biased campaigns together. The hunt shared the machine with other work, and had 7 to 11 threads.

| Code | `cluster` | Biased | `store` | `upgrades` | `restores` | `swarm` | `lifecycle` | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| The waiting fixes, 44cb5358 and cd6af83a | 32,513 | | | | | | | 2 of `cluster` |
| With level 4 and the safe defaults, a4877b1b to c997ac66 | 12,775 | 23,600 | 9,034 | 1,887 | 1,030 | 901 | 840 | 1 of `lifecycle` |
| With the new rules of time, buckets and drives, 98ba1b0c to 3dda0ea3 | 17,781 | 32,843 | 10,780 | 2,127 | 1,869 | 1,711 | 1,043 | None |
| A run of CI, d3cd18b6 | 16,972 | | 96,000 | | | | | 1 of `cluster`, [the oracle's](bugs/the-oracle-wants-a-lapsed-version-kept.md) |
| Before the log on flash, a9ee660b to 14b00258 | 22,130 | 40,482 | 14,983 | 4,781 | 1,848 | 1,626 | 1,565 | 1 of `cluster` and 1 of `lifecycle`, both the simulator's |
| While the log on flash, lanes, new births and the feed came in, 2881271f to e8779ab8 | 15,925 | 22,390 | 16,427 | 3,014 | 1,525 | 1,247 | 1,323 | 10 of `cluster`, 7 biased, 6 of `store`, 3 of `swarm` |
| With those mended, 72ad61b2 to bd64575e; the biased runs and some others with flash or a feed forced | 8,521 | 2,284 | 70,557 | 781 | | | | 1 biased, 3 of `store` |
| With linked copies, 4390e18b to bda2089f | 44,552 | 40,215 | 49,712 | 7,847 | 2,135 | 2,330 | 2,756 | 1 of `cluster`, 1 biased |
| With the stricter oracles and the second site, aa38b56d to a9b2d3ed; from here on, runs with flash or a feed forced count as biased | 26,799 | 34,521 | 31,826 | 5,291 | 2,272 | 1,649 | 1,857 | 1 of `upgrades` |
| With the new rules for failed puts, bdcc05f9 to 6cd869ec | 25,129 | 29,811 | 35,099 | 2,436 | 2,307 | 2,342 | 704 | 1 of `cluster` |

Of the first two in `cluster`, one was a loss: a beaten claim was finished in a doubt. The other was an error. In `lifecycle` the checker did not finish a history that is right.
[The journal of bugs](bugs/README.md) has each. These counts are too small to show one in 400,000.

## What a day of new mechanisms cost

The rate in `cluster` went from 1 in 22,000 to 1 in 1,600 within an hour. Few causes made most of that.

| Cause | Whose | First seen after |
|---|---|---|
| [A put's new birth passed for a put that had overtaken its tags](bugs/a-put-that-was-sent-again-looks-failed.md) | Cairn's: a wrong answer | Under 2,300 runs of `cluster` |
| A disk that missed its flash stopped naming the remedy once it began to hand over | Cairn's: stuck | About 3,400 biased runs |
| A scrub's read kept a disk from leaving its flash | Cairn's: an error | About 8,000 runs of `store` |
| [A rotten version cannot be deleted beneath a failed write](bugs/a-rotten-version-beneath-a-failed-write.md) | Cairn's, and older | `swarm` |
| Two ways of losing flash, the new birth, and a late hand-over | The simulator's | |

Each change had passed some hundreds of fresh seeds first. That finds what fails once in a hundred, and CI refuses what fails once in 40,000. So a mechanism needs its hours in the hunt before the run that judges it.
A stuck run was reported in four different words for one cause, since the finale names only the first trouble. Look at the last state of each drive before tracing.

## What the longer hunt found

The last three rows had four failures. Three were Cairn's, and none came from a change of those hours.

| Cause | Whose |
|---|---|
| [A member regains its vote during a hand-over](bugs/a-vote-returns-in-a-hand-over.md) | Cairn's: a wrong answer |
| [A rotten version beneath a failed write](bugs/a-rotten-version-beneath-a-failed-write.md), again | Cairn's: an error that never ends |
| [Each lone read waits for silent deputies](bugs/each-lone-read-waits-for-silent-deputies.md) | Cairn's: an error |
| [A dispute above a put that was sent again](bugs/the-oracle-misses-a-dispute-above-a-resent-put.md) | The oracle's |

Two earlier cures of the simulator had hidden something. One hid [a hang of the store](bugs/rotten-labels-stop-the-emptying-of-flash.md), and one [a planted loss](bugs/the-oracle-misses-a-put-under-its-first-birth.md). Neither had come with a scene.
Two failures in about 100,000 runs of `cluster` would refuse more than half of CI's runs. Both causes are mended, but each was new, so the rate that is left is not known to be lower.

## After CI refused one seed of `store`

| Seed of | Cause | Whose |
|---|---|---|
| `store`, in CI | [A batch that an opening had written rotted](bugs/the-oracle-forgets-a-batch-of-the-opening.md) | The oracle's |
| `cluster` | [The floor passed an event that a search had just found](bugs/the-floor-passes-what-a-search-has-just-found.md) | Cairn's: an event could be lost |
| `cluster` | [A lost disk could not hand over beside rot](bugs/a-lost-disk-cannot-hand-over-beside-rot.md) | Cairn's: healing never ended |
| `lifecycle` | [The finale's operators undid each other's work](bugs/the-finales-operators-undo-each-other.md) | The simulator's |
| `lifecycle` | [The checker of versions did not end](bugs/lapses-among-many-expiries-stall-the-checker.md) | The oracle's |

Up to the last of those fixes, over several builds, the plain campaigns had run about 117,000 seeds of `cluster`, 288,000 of `store` and 4,700 of `lifecycle`. Two of `cluster` and two of `lifecycle` failed.
None failed of 36,000 of the biased forms of `cluster`, 14,000 of `restores`, 11,000 of `upgrades` and 8,000 of `swarm`. One failure in 60,000 runs of `cluster` would refuse half of CI's runs, and again each cause was new.

The next 3,143 seeds of `cluster` found [a wrong answer](bugs/a-lone-read-misses-a-failed-put-that-was-spread.md), which is open.

A biased generator then searched around the first row, with its fix in. It was never run without that, so how much sooner it finds such a cause is not known.

| Its disks | Runs | Crashes | Failed |
|---|--:|--:|---|
| Rot | 58,849 | 1,708,983 | 1, the oracle's: unreadable labels of flash |
| Sound, or with failing writes; flash lost or rolled back | 15,778 | 465,547 | None |
| Flaky reads | 6,809 | 200,513 | None |
| A crash at each step of an opening in turn | 14,131 | 4,389,717 | None |
