# What became of the eased tests

The review of commit fa590a3d listed sixteen checks that had been eased, and eleven that failed now and then. This is the state of each, from the journal, the history and the code.
The [second](a-second-reading-of-eased-tests.md) and [third](a-third-reading-of-changed-tests.md) readings have the reasons. Nothing was run for a row unless it says so.

## Checks that were eased

| Change | State |
|---|---|
| One lost leaf excused every disk's divergence | **Strict again.** It excuses its own drive only (907c665e). |
| A hand-over ran with `lone_reads = false` | **The cause is mended.** [The hand-over keeps its turn](bugs/a-hand-over-never-gets-its-turn.md), and both orders are plain tests. |
| Slow drives got a second try at settled keys | **Narrowed.** It follows only a refused read, and must serve that key. **Open:** the second try stays, as [a seal can undo a long pass](bugs/a-seal-undoes-a-pass-of-settling.md). |
| One expiry for each conditional delete, and none due beside a date ahead | **Strict again.** The first was right, as each must be due by the true time. A date ahead now excuses one version. |
| A disk may drop a tombstone above a disputed value | **As strict**, by the second reading. A fault must have brought back that very tombstone. |
| The oracle of expiries counted every rule ever set | **Strict again** for removed rules and newer versions. Random runs draw no tags, which are left to scenes. The audit now judges removed rules on real processes. |
| 80 seeds of `lifecycle` for 160 | **Strict again:** 160. |
| A get beside a flush lost its cases on flash and beneath a tombstone | Right for flash, where Cairn means to wait. The other case is back as an expected failure, so [its bug](bugs/a-get-beneath-a-deleted-version-waits.md) is **open**. |
| That test was given a cache | **As strict.** One arm cannot read while it flushes. |
| Two excuses for last copies, and one for expiries | **As strict**, by the readers of the time. They were not judged again. |
| Settled keys: stalls, sweeps and two free errors | The wait is right, and **each error needs a cause again**. **Open:** any rewrite of the key passes for a sweep, and any mark in reach excuses. |
| The finale emptied a bucket that had returned | **Strict again.** It had hidden [a bug](bugs/a-failed-put-brings-a-removed-bucket-back.md). A return needs a restore, a harmed drive or a declared loss. Any harmed drive still excuses any bucket. |
| The excuse for a lost mode ignored the folders | **Strict again.** No folder, drive or restored registry may have the record. |
| A scene freed room before it demanded a whole cluster | Right for what it tests. **Open:** no test has many deletes on a disk that stays full. [The bug](bugs/too-full-to-catch-up.md) has an expected failure with objects. |
| A looser bound on rounds without the registry | **As strict**, by the reader of the time. The first bound held only for two seeds' delays. |
| The store's oracle counts every extent under a fault | **As strict**, by the reader of the time: the rule is unchanged. |

## Checks that failed now and then

| Check | State |
|---|---|
| `no_request_through_the_other_nodes_fails_or_takes_a_second` | **The cause is mended** for one faulty node: [a write asks every voter](bugs/one-voter-makes-a-put-wait-a-second.md). The test is unchanged, and no request of 4,000 further seeds took a second. The wait after two restarts is an expected failure. |
| The outside check that a cluster heals | **Open.** [A failed put that rots](bugs/rotten-failed-put-after-a-power-cut.md) hides the value before it if a member was behind. It has an expected failure. |
| The outside check of overload | **Partly mended:** [puts no longer starve](bugs/puts-starve-on-a-node-short-of-processors.md). **Open** [on a starved machine](bugs/a-starved-node-collapses-in-a-flood.md), with an expected failure. |
| The outside checks of a crash with 20,000 writes, and of a rotten last commit | **Open** as checks: their scripts cannot always stage the fault, and the first has no recorded verdict since the arenas were capped. The repository's own tests of both are `nothing_stale_or_torn_outlives_twenty_thousand_unflushed_writes_and_a_second_crash` and the audit's `a_bit_flips_in_the_last_commit_of_two_disks`. |
| Fresh seeds of `store` and `cluster` | Those seeds are [mended](three-rare-seeds.md). Others still fail, rarely: [the last that was traced](bugs/waiting-copies-stall-a-disk.md) is **open**. |
| The audit's `a_crowd_is_turned_away` | **Open** [where the host's disk is busy](bugs/shedding-lapses-between-batches.md), with an expected failure. It is not in the short audit. |
| Cold starts with waiting clients | **Open**, with [one failed attempt](bugs/waiting-clients-still-hold-up-a-start.md) and no test. The start is bound by processors. |
| Deletes of the null version on slow drives | **Open.** [Single tries still fail](bugs/a-delete-by-id-starves-on-slow-drives.md), which two expected failures show. |
| `an_attacked_node_grows_by_less_than_its_default_memory_for_clients` | [Three causes are mended](bugs/a-flood-of-downloads-overshoots.md), each with a test, and its limit is unchanged. The one failure never recurred, so it is not known that they were its cause. |
| `steady_deletes_leave_a_pause_between_the_tries` | **As strict.** Its limit is for one partition, and its objects had lain in two. |
| `cargo xtask check` | No check is weaker: the full tests run each of those scenes on all its seeds. A scene that looks for a rare event can still miss it after a change. |
