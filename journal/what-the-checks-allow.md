# What the checks inject and allow

[docs/testing.md](../docs/testing.md) says how to run the checks. This entry keeps the manual's longer account of them, as it stood at 0.1.0 (commit d2576b7): the faults,
each excuse that an oracle grants, and what is not explored. The cluster's excuses and operator have [what changed for 0.3.0](reading-the-checks-of-0-3-0.md) too.

## The cluster's simulator

### One run

1. **Layout.** 3 to 6 nodes of one or two small drives. Timeouts, caches, disk speeds, the number of partitions and how unfairly tasks
   are scheduled are all drawn. One run in ten begins as the nodes first start, and the rest once the cluster is whole. In half of
   the runs nothing is formatted unasked, as in production.
2. **Workload.** Up to five clients on up to twelve keys, through any node: puts (small, streamed, multipart), gets, ranged gets,
   deletes, listings, tags and copies onto itself. Some hang up midway. Parts and completions are repeated, parts and aborts race completions, and one bucket is removed
   whenever it is found empty.
3. **Storm**, for 3 to 15 simulated seconds. Each run allows only some of the faults below, and a third of them strike just after the map
   has changed.
4. **Finale.** The faults are lifted. The cluster must become whole, and every key readable. Then all three replicas must hold the same
   version with the right bytes. Where lone reads are allowed, one copy of each settled key may then have to serve. Then everything is deleted, and every entry, tombstone, part and byte must go.

A *swarm* has another storm. It draws two to seven kinds of fault, the rare as often as the usual, and strikes with them again and again.
It lies in wait for a node to take a rare path or to send a chosen request, and as a rule strikes that node within milliseconds. Its clients are
busier, its objects longer, and its nodes may be short of memory and room.

A storm lifts its faults, so it cannot show a cluster that waits for ever on a broken part. In a run of `healing` one node's drive or folder hangs, its folder fails, or it is severed from its
peers, while another crashes or is drained. The cluster must become whole while that lasts, or, if it is 85% full and has no room to, afterwards. A run fails if no seat changes hands for a minute before then. CI makes 80 such runs on fresh seeds.

| Of | Faults |
|---|---|
| A node | Kill, power cut (of one, of the controller, of all), clean stop, pause, single tasks stalled, either clock jumping, death for good |
| Its folder | Lost, old, full or failing; in swarms, slow |
| The network | Isolation, splits and single links, one way or both; loss, repeats, delays of seconds; one step of one node held back |
| The registry | Outage, lost answers, a restart, also with some or all nodes; loss of its data; restoration from a backup, also with machines, from before a node joined, and while only nodes that know no better can reach it |
| A drive | Slow, hung, stuck flushes, full, failing writes or flushes, dead, read errors, flipped bits, misdirected writes, a rotten last commit, blank; old by any amount, also under a running node; restored to before writes that only it has, and then to after them; several at once, also with their folders |
| An operator | Adds nodes and drives, drains, forgets, gives up or declares lost disks that are well, splits partitions, accepts the time after a jump |

In seven runs of ten, one drive at a time has its contents harmed, and the next only once the cluster is whole. The other runs harm several at once.
The checks are the same in both. No node is turned back with its memory, since tasks cannot be copied: it is turned back with its drives and its folder, and restarted.

### What is checked

Each drive keeps every state that was ever durable on it. To learn what it held at some moment, the oracle opens a fresh store on those bytes alone (an *autopsy*).
So the checks go by what was on the drives, and not by which faults were set off.

| Invariant | How | In `oracle/` |
|---|---|---|
| Answers are linearizable (P2, P3) | The history goes to the checker. A listing counts as a get of each key that it covers. Every history is decided. | `history.rs` |
| A failed write undoes nothing | In the same check: one that was answered with an error never takes effect over a later, acknowledged one, and a refused one never does at all. | `history.rs` |
| No wrong byte is returned (P4) | Each byte, the metadata and the ETag follow from the value's number. | (`client.rs`) |
| Tags are their object's, and fresh | No read misses tags that were acknowledged or read before it began, and tags that failed undo no later ones. | `tags.rs` |
| An upload ends in one way | It is not both completed and aborted, unless a limit has applied to all that the earlier of the two wrote. | `endings.rs` |
| Acknowledged means flushed by two (P1, P5) | Autopsies at every acknowledgement of a put, a delete, a part or a new upload. | `flushed.rs` |
| No last copy is destroyed | Each drive's states are searched for the flush with which an entry vanished. Two members must have had it intact, or it must have been deleted. Damaged entries, salvaged values and discarded bytes are checked too. | `last_copy.rs` |
| A replica's version never goes back | Every replica is looked at about six times a second, across crashes and rebuilds. After a restore or a rebuild, a put may give way to a later conditional write, if the check of last copies agrees. | `versions.rs` |
| A removed bucket stays removed | It is revived or purged only if an operator has asked, or a restored registry learns of that. Until then its values go only if they are deleted or handed over. | `removals.rs` |
| Marks tell the truth | With each change to the map, and 20 times a second: a disk with no mark has every acknowledged write, and so has one of any two that vote. | `marks.rs` |
| The cluster heals (P6) | Each step of the finale must be reached within two simulated minutes, and the run must end within an hour. | (`finale.rs`) |

Rot can hide from an autopsy what a store that is still running did flush. The checks of answers and of last copies then read that store's index from a twin of the drive, which gets the same writes and no fault. A campaign counts the acknowledgements that could not be checked.

### What is excused

A history is first checked as it is. Only if that fails does `limits.rs` ask, for each write, from which moment one of the
three limits applied to that very write. From then on it need not have happened. No answer is excused by what came after it, and each read must itself have been possible. A write binds again once it is read while every quorum has it.

| Limit | What must be true of the drives |
|---|---|
| 1. Lost, with no record | None has the write intact. One that flushed it came up without it, and no higher flush count was in its folder or the registry; or the registry and the folders of all that flushed it have gone back. |
| 2. Given up | Each that has it was out of reach when an operator declared it lost, rebuilt the registry without it, or accepted the survivor. |
| 3. Turned back | Two machines that flushed it were each restored, folder and all, and came up without it and with no record of that. If they went back together with the registry, no member may have it. |

A mode of versioning may be forgotten under limit 1, if two drives had flushed it and faults took every record, the registry's too.

A drive is out of reach if it has failed or been swapped under its node, or if that node is down, paused or cut off, or has just had a message lost or held up.

An error that outlasts the faults leaves the run stuck, unless the simulated operator acts. `errors.rs` allows that in these cases.

| The operator | Only if |
|---|---|
| Gives up a damaged object | Its newest version is intact on no drive within reach, its disks do not have every block between them, and faults alone spoiled the copies. The value before it must first be served as possibly stale, unless faults on several drives have taken that too. |
| Settles a disputed put that seems to have failed | A drive has had a later claim on its name, and at some time after that its partition was in doubt or fewer than two members voted. It was never acknowledged, or a drive has lost it, or at most one member had it then. |
| Replaces a drive that is kept for a last copy | The damage is beyond repair, or is a failed write on one of only two members, or a missing disk may be needed. The check of last copies judges what that erases. |
| Accepts a survivor | Two members truly lost their writes, and the third did too or was on record as behind. |

It replaces a diverged disk only if two histories can have written, if a fault has cost that drive a leaf of its index, or if it has missed two rebuilds.

After a restore, a harmed drive or a disk that was given up, it revives a removed bucket in which clients miss objects. Any other is read as empty, and what disks keep of it is then revived or purged.
Whenever a node warns of the time, it sets the clocks and accepts them. Neither step asks whether Cairn was right to need it.

The operator also rebuilds a lost registry, replaces drives that cannot be read, declares the disks of dead nodes lost, and adds machines where there are too few. If healing has long waited for a disk that keeps a copy which no disk can read, and an autopsy bears that out, it does what `status` says.

## The store

### What the oracle lets pass

Wrong bytes are never allowed. Each outcome below is allowed only if the oracle has itself seen its cause.
A campaign prints how many runs needed each (`sim/src/store/allowance.rs`).

| Outcome | Only if |
|---|---|
| `Full` | What is stored, in flight or open for reading, by the oracle's own sums, passed the capacity while the request was under way. |
| `TooLarge` | The object has too many bytes or chunks, or too much metadata. |
| `MissingPart` | A later write to that part was sent, or the part was removed or hit by rot. |
| A damaged object | Rot hit a block or a checksum of that very version, or four reads of it went wrong. |
| `Unknown` | The index was hit at about the same place in both copies. After a restart each key is then asked for alone, and may be unknown only if that request itself read both hits. |
| Acknowledged batches are gone | The first of them has rotted, or no current superblock is left, and the flush count is lower. Bad reads are never enough. |
| The store stops | A write or a flush failed, or four reads did. |
| An opening fails | A request failed during it, and the next opening, without faults, succeeds. |
| The disk is lost | Under heavy rot only: a batch and its echo, or both copies of part of the index, were hit. Or two superblocks were, and the disk has no current one left. |

Every word of an object's contents says where it came from. So the oracle traces a fault to objects
by the bytes that should have been there, and never asks the store where anything lies.

### Threads that share memory

    cargo test --workspace --lib -- interleaving handle::

Code in which threads coordinate takes its locks from `crates/interleave` under `cfg(test)`, and
[shuttle](https://docs.rs/shuttle) runs it under hundreds or thousands of fixed schedules. A lost
wake-up shows as a deadlock. Shuttle does not model weak memory ordering.

| Where | What is shared | Checked by |
|---|---|---|
| `store`: `handle.rs`, `lock.rs`, `published.rs`, `pending.rs` | The store, its flush count, and answers | The whole store, with two writers against a checkpoint, a close and a failing disk |
| `disk`: `threads.rs`, `inbox.rs` | Queues of requests, and who wakes whom | Two submitters, and sinks that submit more. The kernel's ring has a stand-in. |
| `cluster`: `replica/fence.rs` | Admission against a change of epoch | Two writes against a drain |
| `cluster`: `follower/current.rs`, `upkeep/latch.rs`, `turns.rs` | A value, and those who wait for it | Updates against waiters |
| `cluster`: `policy/budget.rs` | A count of bytes | Three requests for the last share |
| `net`: `caller.rs` | The queue of a connection | Three calls against its task, and against a failed dial |

The rest is not explored:

- State behind one lock that nobody waits on, such as leases and the shards of the cache.
- Atomics that only feed estimates and metrics: those in `policy/`, `counters.rs`, the cache's hit counts.
- Tasks that coordinate through tokio's own mutex or `Notify`, with at most an atomic that only rises: `restore/mod.rs`,
  `Follower::refresh`, the queue of proposals, the pieces of an upload. The cluster simulator interleaves these where they await.
- The fault layer and the `hdd` profile, which serve only tests and benchmarks.

## The audit

### How a record is judged

| | What must hold | In |
|---|---|---|
| Bytes | Every read brings exactly the bytes, length and metadata of one put of its key. | `judge.py` |
| Order | The history of each key has an order that one object would give. Gets, heads, listings, tags and conditions that fail are all reads. | `linearize.py` |
| Failed writes | One that got an error may take effect late, but never after a write that began later and was acknowledged. One that got no answer may take effect at any time. One that was refused, with 412 and 409 too, never does. | `linearize.py` |
| Uploads | An upload takes effect once however often it is completed, always with the ETag of its parts, and never if an abort of it succeeded. | `judge.py` |
| Last copies | After an operator has accepted a loss, every object that any disk still held is there. Where that is not known beforehand, `cairn check-disk` says what the disks hold. | `last_copies.py` |
| Service | When the faults are lifted the cluster becomes whole within four minutes, and serves every key through every node. No read is silent for a minute. | `scenarios.py` |

The judge has one excuse, which is the second of the three limits: a read that asks for "possibly stale", or of a key
whose last write an operator has given up, may bring an older value. The scenarios keep clear of the other two limits.

### Can it say no?

Every run shows that in three ways. It compares its search with brute force on 20,000 made-up histories. It tampers with each clean record, in up
to sixteen ways, and must catch every lie. And one scenario goes beyond the first limit on purpose, by turning back every machine and the
registry together: if the judge finds no wrong answer there, the audit prints `MISSED` and fails.
