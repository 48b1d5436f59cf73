# Simulating the cluster

The machine was very busy throughout (a load of 50 to 170 on 32 cores), so times are processor time unless they say otherwise.

## The executor

The cluster's logic is `async` code over handed-in traits, so something has to run it. We wrote our own executor, of about 400 lines, by
reasoning alone: a crash must drop one node's tasks wherever they stand, a pause must hold them while their clock goes on, and every
choice must come from the seed. Its state is thread-local, which lets handles be plain ids that are `Send`, as the traits demand.

The first 200 seeds took 39 ms each, and the profile is flat (the top entry is `memmove`, 8%). One run at 150 nodes of 12 disks, from
founding through the loss of a node to the finale, passed and took 77 s. It first took 105 s, with a third of the samples in encoding the map:
our own first fix for bug 4 below made every node save every map until the first placement. We did not profile the rest. The test suite
keeps a run of 30 nodes.

## Going beyond the fault model

A drive that silently loses its last flush, with its peer away, may cause a wrong answer, and the documents say so. The simulator could
avoid such combinations or excuse them. Avoiding them means that rot never meets a crash, which is where bugs should be. So any fault may
meet any other, and the map itself says when a limit applies: a disk that could have forgotten is voting while still unsynced. Only that
partition's later reads are excused. In 10,000 runs that and the other limits excused 49,129 reads, and 1,366,117 were checked.

## Can it fail?

Each rule was left out in turn, for 1,000 seeds. The figures are the runs that ended in a wrong answer or a broken invariant.

| Left out | First storm | With held-back steps, a lossy climate and double losses | A scene catches it |
|---|---|---|---|
| Durable versions only | 452 | 337 | yes |
| Write-back | 9 | 25 | yes |
| Old disks are lost | 12 | 10 | yes |
| Joint quorums | 5 | 10 | yes |
| Unsynced disks do not vote | 5 | 5 | yes |
| Behind records | 1 | 1 | yes |
| The seal | 0 | 0 | yes |
| Fencing | 0 | 0 | yes |

We expected holding back one node's commits for seconds to expose fencing and the seal. It did not. Their scenes need five or so particular
steps in order, and a thousand random runs do not get there. **So a clean campaign says little about those two rules.** What stands behind
them is the scenes, which fail without them, and the [model](modelling-the-protocol.md).

Random rot was as blunt: live objects are a tiny share of a drive, and the first 200 runs repaired one object. With rot aimed at
objects, 10,000 runs repaired 1,249, passed on 102 losses and voided 7 failed puts, a path that no run had reached before.

## Bugs that it found

| | Found by | What was wrong | Now |
|---|---|---|---|
| 1 | Seeds 1482, 3134, 4814, 7392: stale reads, and a deleted value back | A node that had been down since a backup saw nothing wrong with the restored registry, and appended to it. Two histories then used the same epochs for different things. | A replica demands equal epochs, and the first node to notice ends the restored log. A race remains, and is a stated limit: 15 runs in 10,000. |
| 2 | Seeds 215, 540 | A node that could not reach the registry was counted as agreeing with it. An empty registry was called sound, and one could have been rebuilt from an older map. | Every node must have compared itself with it. |
| 3 | Seeds 195, 563: the copies differ | A put that was never acknowledged stayed on one or two disks for ever, in a cluster that called itself whole, though a get may have shown it. | Each scrub ends with a comparison with both peers. |
| 4 | Seeds 2099, 6928 | With every node restarted within its first second and the registry lost, the map was rebuilt from before the first placement. | That placement is saved at once. Runs now also wait for it: the moment before remains open. |
| 5 | The scene with no room to rebuild | The planner held the bytes of objects against whole devices, so it saw room that the stores did not have. Rebuilds filled the survivors, and overwrites were refused. | It goes by the share of its own capacity that each store reports. |
| 6 | The scene of three parts, one seed in 24 | Told by one replica that the epoch had passed, a request went on waiting for the other two. With one of them silent it failed at its deadline. | It starts over at once. |
| 7 | Seed 47398: a tombstone that never went | A joining disk took a write before any node had saved the map that seated it. A registry rebuilt from the nodes knew nothing of the move, so the key was never forgotten. | A joining disk saves the map before it takes a write. (That fix had been made meanwhile, for another reason.) |
| 8 | Seed 53975: a rebuild that never ended | On a hard disk kept busy by retries, a round's reads all timed out, were served all the same, and were asked for again. | Background reads get ten times as long. With that alone, the same run heals. It has no scene. |

Bug 6 gives no wrong answer, and random runs allow any request to fail, so they could never have found it. That is why there is now a
test in which one node is faulty and no request through another may fail. With the fix taken out it fails on one seed of 300.

What those who wrote the data path found with the same seeds is in [reading-without-a-leader.md](reading-without-a-leader.md).

Many failing seeds were the simulator's own mistakes. It began the finale with puts still in flight. It restored backups that
were ahead of the log. It granted an excuse up to 400 ms late. Its operator went home before latent rot came to light, and did not add back a
disk that had been declared lost.

## A hundred thousand seeds

Seeds 1 to 100,000, on 16 threads, with debug assertions on.

| Campaign | Result |
|---|---|
| First | 3 violations: bugs 7 and 8, and an acceptance of survivors that the simulator had failed to note. |
| Second, stopped at 62,160 | 3 violations, all the simulator's. In reckless runs every copy of a part was destroyed, and its upload, begun under a clock that was ahead, did not expire in time. |
| Third | **100,000 runs, 395,527 crashes, 0 violations**, in 9.5 minutes (49 ms of processor time a run). The checker gave up on the history of 49 keys. |

Each campaign ran on later code than the one before, so the same seeds were different runs. The first two found something in about one run of
25,000, so more seeds may well find more.

## After the changes for speed and scale

Seeds 1 to 100,000 again, on the store and cluster of `ecb8eb6`: **100,000 runs, 395,804 crashes, 1 violation**, in 8 minutes on 14
threads. The checker gave up on 41 histories. The finale had become stricter: damaged parts of open uploads must be repaired, unless the
run is reckless. Another 114,894 fresh seeds on the same code (456,913 crashes) gave no violation.

**Seed 73473 gives a stale read, and still does.** It is a reckless run. With C down, A and B acknowledge a put. Within 230 ms B's drive goes
back to just before it, too little to be told, and A's copy rots. When all three are up, two members lack the version and the third has no
good copy, which is how a [failed put that rots](a-failed-put-that-rots.md) is recognized. So the value before is served, where an error
would be right.

We tried not counting a member as a witness while it is unsynced. That makes the seed pass. But the members are left in the same state by a
put that reached only A, a power cut of B and C, and one bad sector, and there the change loses an acknowledged value that has two good
copies: a new scene fails with it on 24 seeds of 24. One harmed disk is likelier than two, so the code stays, and limit 2 now names the
case. We did not widen the simulator's excuses, so a long campaign may report it again, and the seed is not among those that must pass.

One fresh seed, 210116971222343, never ended. The finale was asking a store about leaks when the simulated operator cut that node's power, and
patience was only checked between attempts. The campaign just hung, and we read the seed off the thread's stack. The search now runs in the
node's own process, and a run that lasts a simulated hour is a violation.

## Fresh seeds all day

While the protocol and the store were changed for speed, fresh seeds ran on each new commit. They found a salvage that ignored a delete, a copy that waited
two minutes for a lost read, a get that spun on a half-cached body, a rotten disk that was opened again for ever, two drains that together left too few nodes, and
several gaps in the oracle. The last two bugs each showed about once in 200,000 runs. After the last fix, at cd370a4, 184,559 fresh seeds passed. That
is too few to rule out another as rare, and a run of CI tries about as many.

## Seeds do not keep

Of ten seeds that failed before one rebase, none failed after it, though the next hunt met the same failures on other seeds: any change to timing gives a seed another run. They
are kept as a test, but what guards against a bug is its scene, and bugs 4 and 8 have none.

## Not covered

Creating and deleting buckets under faults (only staged tests of the data path do that), adding a node after the registry was rebuilt, a
node whose own folder goes back together with its disks, and corruption on the wire.

## Swarms, and an oracle for marks

The last two bugs that fresh seeds found had each shown about once in 200,000 runs, so we tried two ways of making such things likelier.

The first was a different storm. A *swarm* draws a few kinds of fault, the rare as often as the usual, and aims them at a node that has just taken a rare path or sent a chosen request.
We expected a harvest, and its first 38,000 runs found nothing. The next 17,000 found [one bug](two-histories.md#two-rebuilds-from-one-copy), which needs the registry to be lost twice within a second or two.

The second was to stop waiting for a client to be misled. Leaving out behind records went unnoticed in 999 runs of 1,000, because it shows only if two disks are lost just afterwards. But the map makes
claims that can be checked at any moment: a disk with no mark has every acknowledged put, and so has one of any two disks that vote.

| Left out, with that oracle | Caught in 400 ordinary runs | In 400 swarms | Before, in 1,000 runs |
|---|--:|--:|--:|
| Behind records | 224 | 235 | 1 |
| Unsynced disks do not vote | 8 | 9 | 5 |
| Joint quorums | 5 | 5 | 10 |
| Fencing | 2 | 1 | 0 |
| The seal | 0 | 1 | 0 |

So the oracle is worth far more than the aiming: a swarm is no better at these five than an ordinary run. The oracle runs only in swarms for now, because the ordinary runs decide whether a change is
accepted, and it has not yet had as many clean runs as they make each time.
