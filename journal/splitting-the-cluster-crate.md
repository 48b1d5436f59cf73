# Splitting the crate `cluster`

**The problem.** `cluster` had 52,000 lines and 35 top-level parts. Its layers were a comment, and 19 arrows ran back up. Any edit rebuilt all of it,
which the review of commit 13063706 timed at 76 to 100 processor seconds.

## Options

| | Result |
|---|---|
| Keep one crate, and test the layers with a script | `modules.rs` did that for pairs of modules. It missed longer cycles, and saves no build time. |
| Seven crates that keep the modules' paths, behind `cluster` as their face | **Chosen.** One mechanical step, and the compiler enforces the order. |
| A register that is generic over what it holds | Not tried. Any node must be able to finish any claim, so the register has to know that a claim can end an upload. It would be a rewrite. |

The review's script did the move. The fixes that had waited since then had added three arrows, which were cut by hand: `MAX_LEAD_MS` went down to `wire`,
`Cover::beneath` went to its type, and two methods of `Node` that need the archive became functions of `recovery`.

## It changed no run

Release builds of 44cb5358 (before) and cd6af83a (after) replayed seeds 350000000000001 to 350000000000008 of `cluster`, `store`, `restores`, `upgrades` and `lifecycle`.
All 40 printed the same trace, trace hash, counters and verdict.

At first 32 seemed to differ. The line that prints the layout has the address of a function in it, which differs between any two processes.

## Sizes

Lines outside tests, just after the split: `upkeep` 14,500, `register` 7,800, `node` 7,700, `wire` 4,300, `replica` 3,600, `recovery` 3,200, `objects` 2,200.

## Build times

Measured by the review on its own split of 13063706, once each, in processor seconds, for the libraries in the default profile. They were not measured again.

| | Before | After |
|---|--:|--:|
| Cold | At most 352 | 431 |
| One line in locks | 76 | 6 |
| One line in vouching | 100 | 12 to 15 |

With the split, the whole workspace and all its tests took 56 processor minutes to build at `opt-level = 1`, dependencies included. At level 0 the workspace's own crates took 12, and scenes then ran 2.5 times as long.

## Four more crates, and the seams

With this release's features `s3` had grown to 16,600 lines outside its tests, and `upkeep` to 15,500. Each gave up the part that imported least from the rest.
`port` took the listener and the accounts of clients, which the admin port uses too (1,700 lines). `housekeeping` took repairs, sweeps and lifecycle passes (1,300). That part had been called "maintenance", which is also an operator's planned work.
The operator's tools then took `cairn` past the limit too. It gave up `process` and `targets`, which imported one function from the rest.
Taking encryption out of `s3` was considered and not tried: it imports the records, the envelopes and the errors. The digests of seeds 7 to 26 of `cluster` and of `lifecycle` were the same before and after.

`Coordinator` no longer dereferences to `Registers`, so 271 uses now name the layer. `missing_docs` is denied again. Of the 594 items that lacked a comment, 287 got one.
The others are fields and variants of 65 types, which say that their names are enough: a comment on each would have repeated the name.

## What is left

- `objects` calls about 35 methods of `register`. Five calls would do: read, scan, reserve and commit, claim, admit.
- `Replica::new` builds its own guards, and `Server::attach` starts the sweep.
- Modules still have their old paths, so each crate re-exports those below it.
