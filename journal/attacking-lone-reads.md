# Attacking reads from one copy

An independent check of [that design](one-copy-stays-readable.md). All figures are single runs of a dev build on a busy machine.

## Two new stale reads

Both need a machine that is restored with its memory, and the key's other two replicas away.

The known issue said that a restored etcd misleads a replica only if every node that knows better is away. That was too kind. Such a node ends the restored log only once it reaches etcd.
Until then it was never asked, even if it was in reach. A scene showed the stale read.

| Option | Why, or why not |
|---|---|
| **Ask every node how far its map goes, and wait 200 ms for those that are up** | Built, as the rule `LoneReadsHearTheNodes`. The scene goes wrong without it. |
| Demand answers from most nodes | Not built. With two of three zones lost, the third has a copy of everything and no majority. Nor would it close the hole, as two nodes may be all that know of a mark. |
| Tell most nodes of each mark, and the registry of each flush, before a write is acknowledged | Not built. It puts etcd into every put. |
| **`lone_reads = false`** | Built. Both cases then give errors. It is not the default, as P1 promises that one copy stays readable. |

## What is left

In the first run, A and B die at time *t*. C holds *u*, which is settled, so P1 demands that it is served. In the second, A first coordinates a put of *v*, which is acknowledged, and then A and B die.

1. C misses *v* and is marked. No other node hears of that, and etcd goes back to *t* with its memory.
2. Or C flushes *v*, and goes back to *t* with its memory before its next report. No other node took part in the put.

Each machine in reach is then just as in the first run, and gives *u*. Both have a `known_issue_` test in `lone_members.rs`. The simulator cannot copy a process, so the second has a put that misses C and leaves no mark.
Since then, [`memory_snapshots = true` forbids lone reads](snapshots-of-memory-forbid-lone-reads.md).

## The load on etcd

Each check fetches `/metrics` from every member, which took a member some 5 ms. The bound of 500 a second was thus nearly three cores. Now the first node that is up checks for all, 40 times a second at most.
With 12 nodes, two of them dead, and 30 clients that got only keys with one copy:

| | Pages a second, for each member | Cores of one member | Median get | Gets in 8 s |
|---|---|---|---|---|
| Each node checks | 71 to 99 | 0.42 to 0.52 | 193 to 271 ms | 867 to 1,210 |
| One checks for all | 24 to 27 | 0.33 to 0.37 | 146 to 167 ms | 1,415 to 1,624 |

While the checker is silent and not yet recorded as down, each node checks for itself. By arithmetic that is 40 pages a second up to 50 nodes, 120 at 150 and 800 at 1,000, after a burst of eight for each node.

My first version waited for a silent checker on every read. Two fixed seeds then ran out of time for a listing, which also waited for silent disks anew in each pass.
Now a checker that has failed is not waited for until it answers again, and a pass turns to lone members after a fifth of its time at most.

## What settling costs

In a profile of one of three nodes on `thumbnails`, 34 of 2,651 samples (1.3%) had settling on their stack. That leaves out the sending of its messages.

By reading, its lookups cause no seek while the index fits its cache: the keys are in the memtable, or in leaves that were cached as they were written. Its `flush` only waits for earlier writes.
With a cache that is too small they do seek. A random run with hard disks and no cache showed worse: the peers' answers came after the time limit, so the keys never settled and were asked about for ever.
A peer now answers for as many keys as it has had time for, and is asked again for the rest.
Settling does read the whole index, in the background, if slices still differ after four comparisons. Only a start, a split or an overflow of unsettled keys enters slices. Nothing limits how often overflows may cause that.

## What held on real processes

Five nodes, of which two were away.

- A 20 MiB object, a range, a multipart object, one part, tags, attributes and a conditional get were served. Nine writes, most of them conditional, and a completion among them, all got 503.
- The survivor served after a pause, and after a clean restart.
- Of 32 puts, deletes and conditional puts that were cut off after one to eight round trips, each gave an error or what the other two served afterwards, in gets and in listings.
- A `settled.N` that was old, torn or missing gave errors, and `status` did not say why. A peer's file for the same contents was accepted, rightly.
- An old image of the machine, and a wiped disk with its last `settled.N`, gave errors. All was served once the peers were back.

With versioning on, the same held for puts and deletes that were cut off, and for markers, deletes by id, gets by id and listings of versions.
Splits and moves were attacked in a scene. The overflow was only read, and has its unit test.

## A survivor that crashes

It serves nothing, and that is forced wherever machines may be restored. In one run it loses power at *t*. In the other it flushes one more put, and its disk and `state_dir` are then restored to *t*, before its next report.
To serve in the first would be stale in the second, with no memory restored at all. With `--never-restored` it is not forced, as the notes of flushes show a lost flush. That was [built later](bugs/a-crashed-survivor-that-is-never-restored.md).

## A hand-over that never ends

One scene of returning disks got stuck on 23 of 24 seeds once lone reads came in. A's copy of a failed put has rotted, and B is restored to an image that has a good one. The scene holds back A's void until a get is answered.
That used to be after B's hand-over. Now C answers at once, and rightly. A then tries to copy its rotten version to C, which B does not show until it has handed over. B asks for the key's lock, and times out.
The trace suggests that the others' attempts keep the lock from it. That was so, and it is [now fixed](bugs/a-hand-over-never-gets-its-turn.md). The scene runs in both orders.

## The tests that had changed

| Test | Verdict |
|---|---|
| `check_lone_nodes` | As strict for writes. Lone reads are judged for their values, but the audit never demands one. |
| `listings_that_cannot_succeed…` | As strict. It needs a third node down to make the listing fail, and still demands one afterwards. |
| The two known issues | Rightly narrowed. What they no longer expect to fail is demanded, in the same test or in `lone_members.rs`. |
| `demand_settled_keys` | Looser than P5. It allows two errors before an answer, and excuses a key if any disk in reach was marked, even where another could answer. It never excuses a wrong answer. |

Four unit tests had not been run, and failed: they expected an error where one good member now gives the right value. Three keep their assertion with `lone_reads = false`, and the fourth with a last member that has crashed.
