# What was taken from commit 7bd63bcb, and what waits

**The problem.** The work that followed 0.2.0 mixed features, speed work and fixes, and CI failed on it twice: a put took over a second in one scene, and `cluster` seed 441809661911281 [refused a settled key](bugs/a-split-unsettles-every-key.md).
Only fixes are wanted until the known bugs are gone. Commit 7bd63bcb keeps all of that work, and the next puts the tree back.

| Taken over | Entry |
|---|---|
| One node's setting deletes early | [the bug](bugs/one-nodes-setting-deletes-early.md) |
| A failed put that is handed over without a quorum | [the decision](a-failed-put-without-a-quorum.md) |
| Floors on disks that 0.1.0 opened first | [the bug](bugs/accepting-after-a-forgotten-floor.md) |
| Spoilt digests | [the decision](recounting-digests.md) |
| Shared chunks, an absent full disk, deletes that got 507, relief | [the decision](room-at-85-percent.md) |
| A round that waits for a process that has ended | [the bug](bugs/a-round-waits-for-a-source-that-has-reopened.md) |
| A batch that holds its thread | [the decision](a-batch-shares-its-thread.md) |

| Waits in that commit | Why |
|---|---|
| `cairn import`, `cairn restore`, `x-cairn-if-version`, the tools for many machines | Features |
| Long runs in the elevator and the limit on moves that goes with them, `MarkNodeBehind`, deletes that share a claim, linked copies, one flush for a delete, paced probes of etcd, the note without a `stat` | Speed. The first two are suspected of regressions. |
| Rebuilds that stop at 92% on small disks | [It hides a known issue](room-at-85-percent.md#rebuilds), and mends it on no real disk. |

Their journal entries are in that commit too. Its feature level 3 was never released, and is not today's.
