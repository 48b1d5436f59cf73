# A quick check, and CI side by side

There was one tier of tests. `.ci/run` did everything in series and took 1,829 s on 32 cores, and a cold build of the tests alone took 320 s, or 54 minutes of processor time.

## The scenes are built unoptimized

The longest step of a build was the one test crate with the cluster's scenes. A future's code is generated in the crate that polls it, which is probably why.

| The scenes' crate | Cold build | Nine scenes on 24 seeds, processor time |
|---|---|---|
| Optimized, like the rest | Over 3 minutes, with the machine to itself | 12.3 s |
| **Unoptimized** | 2 minutes, at a load of 55 on 32 cores | 14.3 s |

One run each. Cargo sets a profile for a package and not for a target, so the scenes became the package `cairn-scenes`. Their files stay in `crates/sim/tests/cluster`, which the journal names throughout.
The price is that `cairn-sim` must list its other tests by name. A second profile was not tried, as it would build every crate twice.

## What the quick check runs

The unit tests, and the scenes on one seed (`CAIRN_SEEDS=1`). At d2576b7 that seed took 530 s of thread time for 771 scenes, and six of them took a quarter of it. Those and the long campaigns are left to the full tier, by name.

Four scenes failed on one seed, as they look for a rare event among their seeds. Two leave out a rule and demand harm. That half of such a scene now goes on to all 24 seeds if the first shows none, so that the list of exceptions
does not change with every shift of timing. The other two are left out by name. `cargo nextest` was not used, since the check is to install nothing.

## CI

Tests, lints and fresh seeds are three stages that run at once. Within the first, the simulators' tests run beside those on real processes, at a lower priority. Tests on real processes still run one program at a time, and the audit after them,
so that they compete for the disk no more than before.

Fresh seeds were 120 s of `store` and 180 s of `cluster`, which gave 95,813 and 43,307 on 32 cores. Beside other work a time would give fewer, so they are counts: 3,000 and 1,360 for each core.
They first ran under `SCHED_IDLE`. A reader pointed out that a starved run would be reported as hung, so they run at `nice 19`.

## Times

At commit 20fb8063, one run each.

| | Before | Now |
|---|--:|--:|
| `.ci/run` in a fresh clone, on 32 cores | 1,829 s | 1,328 s: lints ended after 226 s, seeds after 927 s, and tests and audit last |
| `cargo xtask check` on 8 cores, once built | | 48 s, or 57 s beside other work. 848 scenes and the unit tests |

The first run of the quick check at that commit failed: a fifth scene now missed its rare event on the one seed. It is left out by name too. So the list is not as steady as hoped, and a scene that
fails only there should first be run with all its seeds.
