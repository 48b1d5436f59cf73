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
