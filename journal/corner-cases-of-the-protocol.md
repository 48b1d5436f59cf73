# Corner cases of the protocol, at 0.1.0

The manual had gained a sentence for each bug that was fixed. [docs/protocol.md](../crates/cluster/README.md) and [docs/healing.md](../docs/healing.md) now give the rules, and this entry keeps those
sentences as they stood at 0.1.0 (commit d2576b7), with the reasons in them. Later entries overturn some.

## Replication

### A put

| Step | Calls | |
|---|---|---|
| Stream | all three | Only for objects over one window. Nothing is visible yet, so this is not tied to an epoch. |
| Reserve a version | two voters and, if it is there, the third, from memory | The version never changes afterwards: it may already have been read. |
| Commit | all three | A small object travels with it. If the epoch changes, the same version is reserved and sent again. A delete is then born anew. |
| Acknowledge | | When a quorum has flushed, **and** every other seat has flushed too or is on record as behind. |

A delete is a put of a tombstone, also for a key that has no value.

**A write that has been answered is over.** A put that fails may lie on one disk, or still be on its way. So before anything is written, a quorum of
voters *reserves* its counter: each remembers the highest that it has been told, and every later writer goes above what it hears. The coordinator's first
guess is its clock, in milliseconds. If a voter already knows that counter or a higher one, a second round trip reserves the next one, and that cannot
be refused. A wrong clock therefore costs time (`cairn_second_reservations_total`) and never changes an answer. Voters keep 4,096 counters for all keys, and one for each recent claim, in
memory; a disk that opens again begins an epoch, which is above all that it forgot. [Why](a-write-that-is-answered-is-over.md).

**So is one whose sender has hung up.** After each reservation a write asks its client's socket, and gives up if that has been closed (`sender.rs`). [Why](bugs/an-abandoned-write-undoes-a-later-one.md).
A hang-up that has not reached the node stops nothing ([known issue](bugs/an-abandoned-write-undoes-a-later-one.md#what-is-left)).

**No one clock dates an object.** Each voter tells its clock and the date of what it holds. The write takes the median, and never a date before the one that it replaces (`coordinator/dating.rs`).
Each disk keeps the 2,048 latest dates of deleted objects by name, and a bound on the rest, so the same goes for a put after a delete (`deleted_dates.rs`; [known issues](bugs/a-put-after-a-delete-is-dated-before-it.md#what-is-left)). Writes push a date at most 15 minutes ahead of the clocks, unless a wrong clock has put it further already. From there on, a busy key gains one second in each second with a write.
Clients see whole seconds, so two writes within a second can share a date. Voters measure that second by their monotonic clocks (`fresh_dates.rs`). A write that may not share a second which the clocks have nearly left waits for that, 2 s at most. Only an ETag is exact.

The last condition of the acknowledgement is what lets a sole survivor know whether it has everything. A member that refuses the commit, or has not flushed it shortly after
the other two, is recorded as behind in the map (`coordinator/behind.rs`). The record goes on covering later puts, so a slow member costs one delay
and not one for each put.

While a body is streamed, the client is held back until every member has the window. A fast client may be a few windows ahead, out of memory that
all of a node's puts share. A member that answers promptly is then sent two windows at a time, and appends them in order whichever comes first.
A member that the quorum needs but that has no body (it joined during the put) copies the object from one that has flushed it.

### A get

One member is asked for the version and the first bytes, and the others for their versions only. The get may answer with any
version that is

1. at least as high as every vote of some quorum, so that no finished write is newer; and
2. durable, or superseded, on a quorum, so that no later get can find an older one; and
3. *committed*: every other seat has it too or is on record as behind, so that it outlasts the loss of any two disks as an acknowledged write does.

Whatever is below the floor is committed, and a node remembers the younger versions that it has seen to be so (`coordinator/committed.rs`). For any other it
waits for the third member.

If two agree, that is one round trip and one disk read. Otherwise there is a *read repair*: the members that lack the newer version copy it from the one that has it.
Since the answer need not be the newest version reported, overwrites cannot starve a get.

**Two members can agree on a past**, if a machine has been restored from a snapshot with its memory. So their answer stands only if the third member has nothing newer, or if
their nodes then find their own last reports in the registry (`coordinator/confirm.rs`). If the registry does not answer, or they have found it empty or restored, the third member's version is taken, and if that is known to be damaged, only once the wait for the registry has timed out. The same goes for
reservations and listings. Where no machine can be restored like that, `memory_snapshots = false` saves the third vote, and reads never need the registry.

The rest of a large object is read under a lease, two windows ahead, and stays readable whatever is written meanwhile. A node that
is itself a member reads it from its own flash, if it is longer than half a cache. If
the replica fails, stalls or finds damage, the stream goes on from another member that has the very same version. So that
an overwrite does not take it from them, they are asked to hold it, and the get waits up to 250 ms for one to do so before it answers. If the overwrite came first, it starts over, up to three times. If
no other member has the version, a source that is only late or too busy is given 20 s. Then the get fails and the connection is cut: values are never mixed. A get that ends within the first window
is fetched whole before it answers, so it can start over instead. If no member has a window intact, gets and copies put it together block by block, from all members.

**The cache** belongs to the node and needs no invalidating: an entry is used only when the votes name its version. It keeps
what saves the most disk time for each byte, so small objects first, and a write replaces the entry of its key. A new object of up to a
32nd of the cache goes in as it is put, in place of entries that are not being read; streamed ones may take an eighth more memory until their commit. While an eighth of it is free, every member keeps a new object of one block. A key's
bytes are always asked of the same member, so the nodes' caches add up. After 256 hits a small object is cached by its
coordinators as well, and its gets become two votes, spread over all three members.

#### On hard disks

A key's *home* is the member that is asked first. If the home would have to read its disk, and that disk has a queue, it answers only with its
vote and the expected wait. The coordinator then reads from the first member whose disk is idle, or else from the one with the shortest wait
(`policy/selection.rs`). Only the home caches what it reads, so a get accepts a somewhat longer wait there for an object that the cache would keep.
The rest of a large object stays with its source for as long as that disk's queue is short.

A member does not make a get wait for a write that it has yet to flush: it answers with the version before, as if the write were
still on the network. It does wait for a write whose version is from an earlier epoch.

### Slow and failed replicas

A coordinator learns how its peers' disks are doing from ordinary requests; there are no heartbeats. What it learns decides only whom to ask first and
how long to wait, never what is answered. The code is in `crates/cluster/src/policy/`, and its numbers are in `tuning.rs` there.

**Hedged reads.** Each node keeps a moving average (EWMA) of every disk's latency and of its deviation. A read that takes longer than the best *other* member
nearly ever needs is sent to the next member too, and the first answer wins. A node with a backlog waits longer
before it hedges, since asking twice would lengthen the queues.

**Circuit breakers.** A disk's breaker trips when a call to it fails, or when it loses several hedged reads in a row. That disk is then asked last. One
trial request is let through now and then, and any answer resets the breaker.

**Stragglers.** Once a quorum has flushed a write, the third member gets a short while more, and longer if the quorum was slow too. Then it is recorded
as behind, and catches up in a round. A member whose breaker has tripped gets less time. In a streamed put, a member that the quorum does not need
may hold up the client for a share of the put's time, and is then dropped. One that is already recorded as behind and known to be slow is waited for only
by its breaker's trials.

### Damage

Each block of at most 64 KiB is checksummed where the client's bytes are first cut, and that checksum is verified on
arrival at the replica, stored, verified on reading, and verified again at the coordinator. A replica that finds damage
fetches the same version from a peer, and keeps trying until it succeeds or the key is written again.

When no member has a good copy, the members' versions tell two cases apart:

- The version **may have been acknowledged**. The key reads as an error until it is put or deleted again. Rounds pass that on.
- It is a **partial write**: a put that failed after reaching one disk, and rotted there. It is not from before a doubt, and the members that lack it
  must have every write between them: two that vote, one with no mark, or two that have only crashed. A round copies the newest value that the other members have instead, since the partial write may have replaced an acknowledged put on its holder. The holder withholds its bytes, as the fault may pass. It seals the partition, so that the put can no longer arrive anywhere, asks the members again, discards the bytes, and
  writes the value that the others have one *step* above the partial write's version. For an object it does so as a conditional write, since one of those could otherwise slip in between.

### Full disks

A disk must be able to copy what it has missed, since a get may need a read repair there, and after a crash it has no vote until it
has. So puts leave the last 2% of each disk, its *headroom*. Rounds may use half of that, and read repairs and the deletes that make room all of it.
That is too little to replace or repair a longer object ([known issue](bugs/no-room-to-replace-a-long-object.md#what-is-left)).
Metadata counts as a body does. A change of tags needs as much free room as a put of its object, though it keeps only that of its metadata.

A tombstone takes room until the next seal, so a delete that frees less than it takes is refused as a put is, only later:

| Request | Gets 507 once this much of the headroom is used |
|---|---|
| A delete of a key that has no entry | 1/8 |
| A conditional delete, or an abort, of fewer bytes than its claim takes (320, and five times the key); a completion of less than 5 MiB that replaces nothing | 3/8 |
| These, on one disk whose peers have an eighth of their room free | Never, as one faulty node must fail no request ([known issue](bugs/deletes-of-absent-keys-fill-the-headroom.md#what-is-left)) |
| Any other delete or abort, and so every plain delete of an object | Never |

**Slow clients keep room only while nobody else needs it.** A streamed put reserves room as its bytes arrive, and gets 507 half way if the rest no longer fits. A get renews its leases however slow its client is.
But an upload that has not finished a window for 5 s, or a get that has not fetched one for a minute, is *idle*. A disk that is short of room, or has 4,096 leases, ends the idlest. That put then fails, and so does that get if its object has been replaced.

From 96% on, a member says in its answer to each commit that it is nearly full. That coordinator then asks all three for room before each put. If one has none, the put goes on without
it only while both others have an eighth of their room free. Otherwise it is refused with nothing written: with 507, or with 503 if the nearly full member is away and not yet given up.

A get whose read repair finds no room asks all three members, and takes the oldest version that their votes allow. If that one too needs a read repair, because
a member is away and the other has used up its headroom, the get fails with 503. [Why](gets-on-full-disks.md).

### Listing

Every disk that may hold keys in the range sends a page of its index, tombstones included. Each key is then resolved by the
tests of a get, and read singly if the pages do not settle it. So a listing shows every acknowledged write and no
acknowledged delete, though it is not a snapshot. It fails if any partition lacks a quorum. If a partition changes epoch meanwhile,
only its disks are asked again, and its keys are read singly.

With a delimiter, a disk skips the rest of a common prefix after its first object there. If that object turns out to be
deleted, the listing goes on from just after it, with one round in which no disk skips.

A listing asks every disk, unless the bucket was created with a *grouping depth* n. Then keys that share their first n path
segments share a partition, and a listing under such a prefix asks three disks. Choose it so that no one group is a large
part of a disk.

### Multipart uploads

The record of an upload and each part are registers of their own, in the partition of the object to be. Completing names exact
versions of the parts, and each replica links them without copying, after fetching any that it missed. The object then owns those
bytes. Completing and aborting are both claims on the object, so exactly one of them happens. The record is deleted first and the parts after it; a sweep every ten minutes deletes parts that have no record, and aborts
uploads older than seven days.

No one node's clock decides that age. A node that creates or expires an upload reads the clocks of up to five nodes, its own among them, and takes the
median (`clock.rs`). Where there are two middle readings, creation takes the later and expiry the earlier. So one wrong clock can at worst delay an
expiry. [Why](whose-clock.md).

### Tags

Tags are in the object's metadata. A change of them is a conditional write of the object that links its bytes and keeps its ETag and time.
So it undoes no put or delete, and no write that failed undoes it. If a put or a delete replaces the object while it runs, it counts as having come just before.
Earlier releases kept changed tags in a register of their own. Those are still read, until the object is next written; the sweep then deletes them.

### Buckets

Buckets and access keys are in the map. A node uses what its map has, and asks the registry before it denies something, so
a new bucket works everywhere at once. To remove one, a node *closes* it, which starts a new epoch in every partition; lists it; passes the dates of its deleted objects on to every partition, for a bucket that takes its name;
and removes it only if it is empty and has stayed closed. A put that meets a closed bucket waits, and reopens it after 2.5 s,
since the remover has probably died. A put that failed earlier may still spread to a quorum after the listing, so a get or a listing that finds an object
in a closed bucket reopens it at once, and only then answers. A reopened bucket takes requests when the reopening is ratified.
Each disk drops a removed bucket's tombstones and uploads once the removal is ratified and its node has saved that.

## Conditional writes

### The version

A conditional write takes the version that it read and adds one to its *step*. No plain write can sort between the two, so a put that
overlaps it is simply the later of the pair. On an absent key it steps from the floor, above every tombstone that a member may still
have there. Its epoch may be years old, so the seal and the floor go by the epoch in which it was *born*.

A delete that began first can still be the later of the pair. Its tombstone must last until the floor has passed the conditional write too, or a disk that missed
the delete would bring that back. So tombstones go only below the horizon, which lags the floor.

That leaves two dangers: another conditional write that wants the same step, and an earlier put that failed.

### Agreeing on the step

Each object has a second key, which holds its *claim*: the conditional write that is being agreed on, body and all. The claim's version is
its *ballot*. This is Paxos with that key for its acceptors (`claim.rs`).

| Step | | Flushed |
|---|---|---|
| Read | An ordinary read. If the condition fails, that is the answer. | |
| Look for failed puts | See below. | |
| Queue | Writers of one key wait their turn at two members, so any two meet in one queue. They wait for up to 5 s. This only keeps them from outbidding each other; a dead writer's turn ends after 1.25 s. | |
| Take a ballot | A quorum reserves a counter for the claim, which must be the highest so far. | |
| Read the claim | If its write has not happened yet, finish it under this ballot and take another. | |
| Read the key | Check the condition again, and work out the version. | |
| Accept | Put the claim. | the body |
| Confirm | A quorum has reserved no higher ballot, and the epoch is the same. The claim is now chosen. | |
| Commit | Each member links the claim's bytes to the object. Gets can see it from here on. If the epoch changes, take a new ballot. | one record |
| Free | After the answer, a tombstone one step above the ballot. | one record |

So it takes ten round trips and two flushes, where a put takes two and one. A claim whose coordinator has died is finished by the key's next
conditional write, or by the sweep within ten minutes. Deleting and aborting work on full disks.

Of those who race, one always wins, but they do not take turns. The winner is the first to learn the new value, so one that writes again at once can keep winning.

If a part that a completion was to link has been replaced, the claim is withdrawn and the parts are looked up again, in the same turn. A claim for which members have no room is withdrawn too.

A write that has happened or been replaced is not committed again, not even by its own proposer. It would be born anew, and could outlive the tombstone that replaced it.
But a damaged version may yet be made void, so a completion that finds one is committed before its upload ends.

**A claim expires** if the floor passes its version while the key is absent. It may have been written, deleted and forgotten, so it must not
be written again. It may also lie on one member, so all are asked before another write takes its place. A claim of which no copy is intact is
treated in the same way. In its place the key's value or absence is written again, one step higher, so that a disk which was not asked drops its commit.

### Failed puts

A put that failed has a higher version than the value that it did not replace, and so than a conditional write on that value. If it turned
up later it would undo that write. So it is dealt with first (`failed_writes.rs`).

Each voter keeps a table of the puts that it reserved and has not seen finish (`replica/unfinished.rs`).

| What the members say | What follows |
|---|---|
| Two voters know of no put above the newest version reported. | Go on. This is the usual case. |
| One may exist, and a member has it. | Copy it to a quorum. The condition is then checked against it. |
| One may exist, and all members answer without it. | It may be on its way. After 200 ms, end the partition's epoch, which fences it off. |
| One may exist, and a member is away. | Refuse with a 503. |

The table is in memory. A disk that has opened or joined can speak for a partition again once it has compared that with both peers, which it does
as soon as they are up. What it cannot copy from them, because that is damaged, goes into the table.

A disk can also be out of sight, because it has left the partition or was rolled back to before the put. When it comes back it shows nothing until it has asked the members
about each write that they lack (`hand_over.rs`). It drops the write if a conditional one came first, and otherwise gives it to them by way of a claim, or drops it if it cannot read it in two tries and they have all said that they lack it. If fewer than two members
vote, a restored disk keeps it with no claim: a member that has restarted asks everybody about failed puts until it has compared. A restore begins an epoch, so a
conditional write that takes a ballot in a new epoch looks for failed puts again.

So with a member away, conditional writes are refused in two cases in which plain ones work:

- on a key whose last put failed or was cut short, until a plain put or delete of it succeeds;
- in a whole partition, if another member has restarted and not been able to compare since.

Both end when the member returns, is declared lost or is replaced. Completing an upload without a condition, and aborting one, are not affected.
A third case is a [known issue](bugs/shed-puts-empty-the-table.md): a member has had more unfinished puts than its table holds.

### Ending an upload

Completing is a claim that writes the object and then deletes the upload's record. Aborting, by a client or by expiry, is a claim that only deletes the record.
Both first finish any claim that they find, and then check that the record is there. So exactly one of them happens, and the other is told `NoSuchUpload`.
A completion that is repeated finishes the first one at the first one's version, and so cannot undo a later put or delete. One whose condition fails leaves the upload open.

A part settles the key's claim before it is written, and is refused if its upload has then ended. It settles it again before it is acknowledged, so a completion that did not see it, even one that failed, has happened or never will. `ListParts` does the same before it shows a part.
A part that an ending overtakes counts as having come just before that. One that replaces other bytes could not, so it holds a turn in the queue; if it loses that, or has waited five seconds in vain, and is overtaken, it gets a 503.

No member settles a seal until it has finished the completions that began before it. So a completion whose claim has expired was never written, and its upload stays open.
If every copy of a completion's claim rots, the index still names its upload and says what it was to replace. The upload stays open if the key holds that,
and a tombstone, the *veto*, tells any disk that returns with the commit to drop it.
Otherwise the completion has been written or overtaken, and the upload ends.
If [nobody can tell](bugs/a-rotten-claim-ends-an-upload.md#what-is-left), the upload's record is marked as disputed: it keeps its parts and answers `PossiblyStale` until it is aborted or expires. So does a listing of uploads that reaches it, unless that is possibly stale.
Its abort casts the veto, which spares what the key then holds.

## Healing

### Three marks

A write is acknowledged, or shown to a reader, only when two members have flushed it and every other seat has flushed it too or is on record as
behind. So a member with no mark against it has every such write, and can stand in for the other two.

| Mark | Set when | Means |
|---|---|---|
| **behind** | a coordinator is about to acknowledge or show a write that the disk has not flushed, or survivors are accepted while it is away | It may lack that write. It still votes, since a quorum always includes another member. |
| **unsynced** | the disk opens, unless it stopped cleanly at the flush count that it reported | It does not vote. It has probably lost nothing, but its whole machine may have been restored to a moment after its last report. |
| **rolled back** | its node finds that it lacks something that it had flushed | It does not vote, and what it lacks proves nothing. It keeps its id, its seats and its data. |

Marks are kept for each disk, as sets of partitions. A missed write marks only its own partition. A disk that is behind in more than a few is having
an outage, and is then marked in all those whose other members are well, so that later writes need not wait. A behind record goes on covering new writes
until the disk itself begins a round, and one that keeps falling behind begins its rounds less and less often.

### The round

A round belongs to one disk, and only pulls.

1. The disk reads from the map which of its partitions want something, and asks their other members whether they are there.
2. If it is behind, it starts a new epoch. (An opening, a move and a seal have each started one already.)
3. Each source reaches that epoch, flushes, and compares digests: first of whole partitions, then of 256 slices of each. A slice
   that agrees once is done, so writes in flight cause no work. Tombstones below the horizon are in no digest.
4. For slices that differ, both sides list their latest writes: 4,096 at first, and four times as many each time that is not enough.
   What the source has more is copied. What the disk has more is its *surplus*, which it takes off its digests before it compares again,
   so a source that is itself behind costs no more than what it lacks. A disk remembers the keys of its writes in two bytes for each
   entry of its index, or 2 MiB; beyond those, and after a restart, it lists the newest runs of its index. Only past a quarter of the
   index does the source list all of it, for all partitions at once, and that pass ends as soon as the digests agree. Listings are
   throttled.
5. The disk copies what is newer from all sources at once, each key from the one that gets to it first: short objects in the order
   in which they lie on the source, and long ones longest first. A copy keeps its version, the store keeps the
   higher of two, and a copy is written only in an epoch in which the source still had it.
   The bytes of a long object are not fetched again when only its tags have changed. A disk that is short of room first copies
   what frees some, and then the long objects that replace one, as those need room for both.
6. It flushes and tells the map, which passes over any partition whose members have changed, opened or been lost meanwhile.

A round clears all three marks if one of the disks that took part must have every write (`Map::grade`). That is so in these cases:

| Those that took part | Why that is enough |
|---|---|
| Two members that vote | Every write is on two members. |
| Two members, of which one has no mark | It has flushed every write. |
| Two members that crashed, and are not behind, rolled back or unvouched | Each has flushed every write. |
| Every member that is not lost, and every disk that is or was joining. If a member has lost its writes, every former member must have handed over too. | Whatever is left anywhere has been copied. |

No timeout adds to that list. If one member is behind and another has crashed, the third is waited for until it returns or is lost. So is a former member that was given up and
replaced long ago, which is a reason to declare dead disks lost. In the last
case, if two members have lost their writes and the third is behind, a write may be gone, and the round puts the partition
in doubt. Members that have all crashed also wait for one that its node is opening, or whose node has found from its disks that the registry went back.
A round that rests on one member alone first has that member's node check with the registry that it has not been turned back.

Every node is sent every record, so the usual one, "with both peers in all my partitions but these", takes some twenty bytes, and a byte or two more for each peer that was away. To make
it the usual one after a crash of many, a round first waits while its peers are still opening. That wait, and the delay between two looks at the map,
grow with the number of nodes.

No progress is stored. A round that is cut short starts again, and the digests pass over what was done. Each disk runs two rounds
at a time, so that getting its vote back never waits for a rebuild. An object that has no good copy anywhere is copied as
"this version, bytes lost": it reads as an error until it is put or deleted again, and does not hold up its partition. If a
member still has the value before, that is kept until then, and a get that takes "possibly stale" is served with it. But a member that is only given up
may return with a good copy, so a move that would take its seat waits until it does, is declared lost, or the key is written again. Another exception
is a put that cannot have been acknowledged: see damage.

### Throttles

Background work must not slow clients down, and must still finish however busy they are. Each thing that it competes for has one rule, and each
rule leaves it a minimum. The numbers are in `crates/cluster/src/policy/tuning.rs`.

| Resource | Rule |
|---|---|
| A disk's time | The store's scheduler serves clients first, and gives background reads and writes what is left. |
| Processors | A round pauses after each stretch of computing, so that the node's threads stay below a target utilization. |
| A store's lock | A token bucket limits how many pages of its index a disk lists in a second. |
| Memory | A node has a budget for the copies that are under way, and a round has a limit on their number. |
| Anything else, such as a network link | While the node's clients have a backlog, a token bucket limits the bytes copied to and from each disk. |

`cairn admin jobs` says which of these a rebuild is waiting for, and the metrics say how often each has acted.

### A disk's life

| The node finds | It does |
|---|---|
| its disk, current | Records the opening, and serves. |
| an **old** disk: a lower flush count than its node last noted (durably in its own folder before a write is acknowledged or shown, and once a second in the registry), or a lower *stamp* than the map's | Records it as rolled back, waits until that is ratified, and opens it. It catches up in a round. |
| that the registry has a later report than the node remembers making | The machine has been restored from a snapshot with its memory. It reopens every disk as old. |
| a **blank** disk where the map has one | Records that one as lost. Formats the device if it was told that it may. |
| a disk that is **lost**, and can still be read | Hands over its keys. Only then may it be formatted. |
| a disk that was lost as blank or damaged, and could fill a lost seat of a partition that is in doubt or has lost two members | Takes it back, as rolled back. It may stand in the only place where a member could be. |
| a disk that was removed from the map, in the place of such a lost member | Takes it back into that member's seats, as rolled back. |
| a **second copy** of a disk, or another node's disk | Hands over its keys, unless it has seen a later map than the registry's, and leaves it as it is. Of two copies, the one at the path that the map has serves. |
| nothing, or something foreign | Says so. The disk falls silent, and is given up in time. |
| that reads or writes **fail** | Gives the disk up at once, and keeps trying to open it. The cause may pass, so the disk is not lost, unless its index is beyond repair. The failed store is fenced off first, and its last writes are waited for. |
| a disk that **does not open**, as its log or index has rotted | Records it as lost. Spare disks take its seats. Where there are none, it takes an operator's `replace`, as a blank disk does. |

The stamp is a count on the disk, which it raises before it tells the map that it opened, finished a round or forgot a partition. After a rebuild of the registry it leaps to that epoch.

**A node that has started records no disk as lost or rolled back until it has been alone in reporting under its name for 4 s.** It could be a copy of a machine that still runs, even at the
same address, and each report names its process. If the other one serves more disks, the newcomer stops. Disks that are in order do not wait for that.
A process also asks its peers whom they reach under its name, when it starts after a crash and when it finds another's report. If that is another, which serves disks and no fewer, it stops.
A process that no peer has ever called also yields to one that they reach and that has all the disks, provided that each of its partitions has two other sound members that answer.

**A disk counts as heard only while it can do its work.** It cannot if a request to its drive has taken over 10 s (a drive that nobody reads is given a read every 4 s), if its path no longer leads to it, if its node cannot write
`state_dir` within 10 s, or if its node is severed from most of the others. Such a disk falls silent and is given up as a dead one is, but only while most nodes are well: a fault that they share gives nobody up.

**Silent** (4 s unreported) is a hint about whom to ask. **Given up** (10 minutes, or an operator) starts a rebuild, but the disk is
still believed if it returns. **Lost** is for ever, but for the cases in the table, and only the disk's own node or an operator can say it: never a timeout.

### Nothing is erased that may be the last copy

A disk that has left a partition, and a lost disk that can be read, *hand over* before they forget a key or are formatted. The disk looks up each
of its keys at the partition's members, and gives them what they lack. A key may go once two members have that version or a newer one. No mark and no timer stands in for this, and
where fewer are left the disk waits until one is added. Both first read their copies of an object, in case those have rotted unnoticed. A block that has rotted is taken from any other disk that has had the partition, even from a version with other tags. The hand-over waits for those that are away, unless they are lost or the write may have failed. If some block is nowhere,
the disk leaves each piece that a member lacks with it, as a *scrap*. Later hand-overs, repairs and gets fill their gaps from those, and they are deleted when the object is whole or replaced. Unless the members are known to have every write, and it is not from before a doubt, they are also given a record of the loss, so that the key gives an error and not the value before.
The fault may pass, so the disk also keeps the damaged copy itself, until two members have the value whole or none lists it ([known issues](bugs/a-move-erases-unreadable-copies.md#what-is-left)). A lost disk is not formatted meanwhile. Neither a roll call nor `accept-survivors` waits for that, [as a rule](bugs/a-move-erases-unreadable-copies.md#what-is-left).
A leaf of the index that is lost in both copies costs only the keys that it may have; the others are handed over. A lost disk that cannot be read in full is formatted only when every partition that it was in has
members that are up and unmarked, and is not in doubt.

The last step before a disk forgets a page of keys, or is formatted, is to read the map from the registry. If a member has been lost or has opened again
since the hand-over began, its partition is handed over again. So with the registry down nothing is forgotten. A lost disk that is left in its node also
hands over again, before members that have crashed since are believed, unless its drive has been failing for ten minutes.

A hand-over does not call a member that the latest map has as down, or that has let a call of the same pass time out. A key that meets the end of an epoch is tried again at once.

Below the floor it is the other way round: a version that a member which settled the floor lacks there has been replaced or deleted.
If that member has a newer one, the old one still goes to nobody else, as the newer may be a failed put over a deleted value. So a disk that was
rolled back past a floor answers nothing until it has looked up its old values at such a member, and dropped the deleted ones. If no such member is left,
the floor falls to zero, and the old values are believed because there is nothing else. After any roll-back it also looks up its younger objects first, as one may be
a failed put.

### Moves and rebuilds

One member changes at a time, and meanwhile a quorum is two of the previous three and two of the next three. The
planner spreads a lost disk's partitions over the whole cluster, and each target pulls its own, those with the
fewest copies first. A disk that has left a partition hands over and forgets its keys, and may not join it again until it has.

Listing and copying are throttled, so that they take what clients leave. Where there is no room, the move is not
started, or stops short of the last 5% of the target. The partition serves from two disks, and `/health/whole` says why.

A move that cannot end is given up. A target that runs out of room says so in its node's report, and keeps only the rebuilds that fit. A
node that has been unable for 12 s to reach a peer which is up says that too, and so does `/health/whole`; its moves from that peer go
to other disks, if any can take them. A *member* that needs an unreachable peer for its round stays marked until the network is mended, or one of the two is given up.

Each disk is scrubbed once a week, at the rate that this needs. It keeps its place, and goes on five minutes after a restart. Each further restart in that pass halves the wait. What a scrub or a get finds damaged is fetched from a peer. After each scrub a disk also
compares digests with its peers and copies what is newer, which gives three copies to writes that were never acknowledged. It does the same at
once with a peer whose round has found that it has a surplus.

### Dropping tombstones

Every ten minutes a member *seals* each partition that has tombstones, at the epoch that it had five minutes before. From then on
a client's commit with an older version is refused, outcome unknown, so the set of such versions can only shrink. Each member
then has a round with both peers, one in five minutes for all its new seals, and finishes older completions. When all three have, and no member has changed, the *floor* rises to the seal, in a new epoch.
Every member has each tombstone below the floor, or something newer. A value that one of them replaced may have been born later, but not after this rise. So when the floor has passed this rise too, the *horizon*
follows to where the floor is now. Tombstones below the horizon equal absence, and each disk drops its own once that is ratified.
They count again if the floor falls. So a member that was rolled back keeps its tombstones until its round has ended, and a former member until the members have answered.

### When two disks lose their writes

Two unreachable members give errors. When two are lost or rolled back, the third decides what happens.

- If it is not behind, it has every write, even if it has crashed. The others catch up with it, or new disks take their seats and copy it (one is enough to serve again). All is
  readable again, with no operator. Such a survivor is waited for however long it is away.
- If it is behind, or was rolled back too, the members merge what they have and the partition is in **doubt**. New writes work. Older keys, and absent
  ones, answer with an error unless the request says that possibly stale will do. So do listings that could include them, in buckets that are older than the doubt.

`cairn admin doubts` lists such partitions. An operator can accept what is left, in one partition or in all. The command first has each disk that could not be opened tried afresh, unless it has been read and found damaged beyond opening. Any other disk is out of reach
only if that attempt fails on the device itself, or its node leaves three questions in a row unanswered. One that stays closed for any other reason is waited for, and so is every disk of a node
that answers but cannot reach the registry. The command waits until every disk
within reach has handed over what it has, every member within reach has copied from the others, and no round is due that would cast the doubt again, so it gives up only what is on the disks that are out of reach.
A member that is out of reach is put on record as behind by the same change that ends the doubt. Doubt cancels a move, so that the
joining disk hands over too, and a lost disk that was found redundant before the doubt is gone through again.

The floor later rises past the loss, so the map keeps a record of each acceptance. A lost disk, a copy or a former member that had not handed over by then may have objects from before the doubt that the members lack.
So may a member that was away, or that an image is put over: each disk notes on itself the last acceptance that it was heard in.
One that was away counts as heard once it has caught up and a floor has risen, so it seals those partitions even if they have no tombstones.
Below the floor those were either lost or deleted, and are handed over as disputed.

### The controller

One node holds a lease in the registry. It reads the nodes' reports, marks disks silent or given up, places and splits
partitions, starts moves, and compacts the registry's log. It keeps nothing but timers, which stand still while the registry is
down or takes no reports. It starts and cancels moves only while it hears from a majority that could ratify them. Rounds, the ends of moves and floors do not need it. A move whose leaving member still serves is not ended without such a majority either.

### The registry

A healthy cluster serves with the registry down; a node that missed its last changes gets them from its peers.

A registry that is empty, or lacks a change that a node has seen, is noticed and not followed. The first node to notice ends
its log with an empty delta, so that nodes which were away since the backup stop there too. From then on it bears out no read of two members. But those nodes may get there first, and
then the map has two *histories*. Four rules make that cost errors and nothing worse.

**Requests name their history.** The map keeps a digest of each of its last 32,768 epochs. A request carries that of the last
epoch on which it rests: the partition's own, or a later behind record. A replica of another history refuses it.

**A node saves its vow before it acknowledges a write.** Before a replica says that it has flushed a write, or takes part in a round, its node saves a
position at or beyond that epoch, and from then on follows no history that lacks it. That is one small flush for each epoch that
touches its partitions, made alongside the write's own. Any two quorums share a member, so a partition lives on in one history at most.
A disk that takes a write which some seat may lack flushes that epoch too, and opens under no map that lacks it, in case its node's folder goes back too. So it does with its first write after a member has opened, or the bucket was reopened.

**A disk asks its peers before it gets a vote.** A vow is no help if the machine that made it was restored too. So before a round, and before it opens after a clean stop, a disk
asks the other members' nodes how far they and their disks know the map to have come. If one that answers knows of a change that the registry lacks, there is no round, and the disk opens unsynced.

**A new shape is ratified.** Seats, disk ids, roll-backs, floors, buckets and keys are the map's *shape*. After each change to it the controller (or
any node, if that is slow) has most nodes vow to it, and records that. Only one history can have a majority. Until then no disk
is formatted under a new id, copies or takes keys of a partition that is new to it, forgets one that it has left, or drops a tombstone or the keys of a removed bucket; a new or reopened bucket
takes no requests; and after a move has ended, either way, only the two members that stayed make a quorum. A node that acts on a
new shape first saves its own copy of the map. Marks, gets and puts need no majority, nor do rounds among the members that have stayed since the last ratified shape.

An operator then has the registry rebuilt. All nodes must answer, but for those named as gone. The copy that is ratified furthest
goes on from far beyond every epoch and id that can have been used, with every disk unsynced and behind. Requests fail until the
first rounds are done.

That copy may lack a node that had only just joined, or have given its id to another. Such a node does not take the
rebuilt map, and its process ends with an error that says so; when it is started again it joins anew.

**A rebuild is followed by a roll call.** The nodes' folders can go back too, so the best copy may not know where the latest writes are. Each node
therefore looks at what its devices really hold, and hands over every key that the rebuilt map does not place there: from a disk in another seat, a lost
disk, or one that the map has never heard of. No round counts in a partition until every node has answered for it, and a node answers only when each of its
disks has opened or is lost, and no configured drive is missing or fails, unless a disk at its path is declared lost during the wait. Until all have answered, a bucket or an access key is looked up only after most nodes have confirmed the catalog. A node that no saved map knows is waited for if the operator's `cluster.json` or `--with` names it, or any disk that serves or hands over: each keeps a list of the nodes. A disk's stamp names the history in which it was
raised, so a disk asks for a rebuild even if the registry and all folders have gone back together.

### When the registry restarts

A registry that was restored together with machines looks just as a power cut would have left it, and only some other node can know better. So **a node that went down together
with the registry waits until every node has been heard**.

1. Each restart of the registry begins a new run. A node that keeps running moves on to it once it is level with the log, and says so in its report.
2. A node that starts reads its last report. If that names the present run it really is the last, and would give a restored machine away. Then, or if the run is *vouched*, the node starts as usual.
3. Otherwise it *waits*. It opens, loses and formats no disk, and ratifies nothing. It reads its disks, and *agrees* once each is found, blank or damaged, and none knows more than the log.
   A configured drive that is missing, fails or holds something foreign keeps it from agreeing, even if the map has no disk there.
4. The controller vouches for the run when every node has moved on or agrees. A node whose disks were all declared lost counts only while it answers.
5. First it marks the waiting disks unsynced and *unvouched*. A write that all three members flushed has changed no map, so such a disk gets its vote back only from a peer with no mark, or from all members.
6. Unless every node kept running, the map also *leaps*, as it does for `trust-registry`: its epoch goes on from the time of day, in milliseconds. A disk that is out of sight may have writes of a lost history,
   and those then sort below all that is written next. An unvouched disk has no round until the leap is ratified. If the clocks are over a minute behind the last leap, it goes 2^24 epochs. A rebuild goes 2^44, which is beyond any leap. [Why, and where that ends](bugs/a-lost-history-outranks-later-puts.md).

| What went down | What is served |
|---|---|
| The registry and no node, or nodes and not the registry | Everything, with one node away too. |
| The registry and some nodes, while another is away | Keys with two members on the nodes that kept running. |
| Everything, and all of it returns | Everything, with no operator, after one round. |
| Everything, and a node or a disk stays away | Nothing, until an operator runs `trust-registry`, `declare-lost` or `rebuild-registry`. |

### The catalog

The nodes' folders can go back together with the registry, so each disk keeps a *catalog*: every bucket's name, id and grouping depth, the ids of
removed buckets and of revoked access keys, and how often each right, public read or set of CORS rules has been withdrawn. Apart from the buckets that it is written to, it records only what is ratified.

- **A disk flushes a bucket's entry before it takes a write to it.** So whichever disk has an object also knows how to find it.
- **A disk gives the map whatever entries that lacks**, before it serves or hands over, and again after a rebuild of the registry. Entries never stop being true,
  so they merge in any order. Two histories do not give one id to two buckets, as half of an id is a hash of the bucket's name and time.
- **Most nodes must agree that a bucket does not exist.** Each first brings its map and its disks' catalogs level, and one that has lost or reopened a disk
  counts only while some disk of its own votes. The same is asked before a bucket is created or
  the buckets are listed, and before a creation, a removal, a revocation or a change of rights or CORS rules is answered. A node that has started asks it once before it accepts any key, finds any bucket or applies a CORS rule.
- **A map that lacks a withdrawal loses that right altogether**, even if it was only reduced, or was granted again later. To replace CORS rules is to withdraw the old ones.

A bucket comes back private, and without its CORS rules. If its name has been taken meanwhile, it comes back as `NAME-recovered-ID`, with a number after `NAME` if that is taken too. A removed bucket
that had come back with an old map is renamed in the same way, and is not removed again, because it may have been written to since. Disks may have dropped its tombstones, so it is
*in doubt* for good: its reads and listings fail unless they take "possibly stale". A disk flushes the removal before it drops any of them, so the doubt is cast before that disk serves.
A disk takes no write to such a bucket until it has flushed the doubt, which must be ratified first.

A restored disk may have objects of a bucket that was removed since. It keeps them until its round has ended. If their partition is then in doubt, the bucket is *revived*, under such a name and in such doubt.

**Only a removal that this history of the map has made is sure.** One that the map has from a disk, or from before a rebuild, is *unsure*: another history may have
written to the bucket. A disk that has not noted such a removal, and has a value of the bucket, revives it before it serves or hands over. It does so even if it only missed the deletes, as nothing tells the two apart.
So does a disk that opens under a map which is 32,768 epochs beyond it, for any removal: that map cannot check its history. One that serves is never more than half as far behind.
A member that sweeps a removed bucket revives it if every other member that answers has one of its objects too, as after a put to machines that were turned back. It keeps the bucket's keys while none answers.
A revival is made only against the removal that the disk saw, and never against a later one.

### A forgotten floor

A floor can be forgotten as a bucket can, and a disk that missed a delete then has the only word on that key. So before a disk drops a tombstone, it flushes the last epoch in which any floor
rose. A rebuilt map keeps the span from the last rise that it knows of to the rebuild. A disk whose epoch lies in that span has every partition put in doubt
before it serves or answers the roll call. A rebuild from current folders has every such rise, and casts no doubt.

Accepting the survivors must not bring those values back. So each member also notes each floor that it has settled: before it drops a tombstone, before it takes a seat, and before it first opens after an upgrade. It takes the note back before it forgets the partition.
A disk whose note is above the rebuilt map's floor, or from an epoch that a leap has skipped, is a *witness*: what it lacks below that floor was deleted, unless a second history wrote it.

- **A witness stores such a value as *disputed*.** That is one bit of its version, which spreads as any newer write does. Nothing is erased. Reads and listings that meet it fail unless they take
  "possibly stale", and any later write ends the dispute. A disputed claim counts as freed, and a disputed upload can only be aborted.
- **A witness that has no seat passes its floor on** before it answers the roll call. It hands over, has the members take its note, and has them dispute what it lacks itself.
- **Survivors are accepted only after the roll call**, and after the members have merged twice, so that each has every dispute.
- **No claim from before the rebuild is finished in a doubt**, as a witness may not have seen it yet. An upload or a claim that is handed over is disputed on all members if one disputes it.
- **A member that has left since the copy says so**, before it opens or as soon as it sees the rebuilt map. It then no longer counts as having settled the floor, or the true members would drop what it lacks.
  It says so with no floor too, as the true members may have lost their writes. Two such members cast a doubt.
  A node that starts with a later map than the copy says it for them, and saves no other map until it has. No disk acknowledges a write before its node has saved the partition's seats.
  It does not name a member that only joined in another history.
  They also ask for its note before they drop anything. One with no note is recalled by a disk that may have taken its place. Any other disk hands it what it lacks, as disputed,
  unless a member still has a later tombstone from below the horizon.
- **A member notes that it keeps a partition** before it records a round that bears on the floor. With no note and no key, it would seem to have left under an earlier release.
- **A member with no note casts the same doubt**, if the copy is from before its upgrade. The disks that took its place may be away. `accept-survivors` waits for those that have returned.
- **During the roll call, and in a doubt under the copy's floor, no floor is noted**, and so no tombstone is dropped. Lost disks stay in the map meanwhile.

## Placement

### What moves, and when

One member of a partition changes at a time. In order of urgency:

| Reason | When | Starts |
|---|---|---|
| Reseat | Two members are lost, and the survivor has been judged | at once |
| Endangered | A member is lost or given up, and another is silent, unsynced or behind | at once |
| Rebuild | A member is lost or given up | at once, unless another is too and does not answer |
| Drain | An operator is emptying a member | a few for each receiving disk, when the other two are sound |
| Full | A member has no room for writes that it missed, and another disk has. The one with most room takes the seat | one seat of that member at a time, and ever less often if that fails and no room appears |
| Spread | Two members share a zone, and there are three | likewise |
| Balance | A member has more than its share | likewise |

A disk that is merely silent keeps its seats and is given no more. To replace a disk or a node with the
least copying, add the new one and drain the old at the same time: the seats go straight across.

### Room

A drain is refused if fewer than three nodes would have a disk, or if the rest would be more than 90%
full. A rebuild fills disks up to 95%, the most endangered partitions first. What does not fit stays at
two copies, and the cluster says so. A move that can wait starts only if its disk has the room now, and is cancelled if it runs out.
A move is also cancelled if its joiner and a member that stays are both rolled back, as each might wait for the other.
A rebuild or a drain prefers the disks that report room for it, and leaves one that runs out if another has some.
The limits assume that all partitions are equally large, which holds once
each has many objects.

## Errors

- Two of a key's disks are unreachable.
- Two have lost their writes, by being destroyed or rolled back, and the third is on record as behind in that partition or was rolled back too.
  The partition is then in doubt. Its older keys answer `PossiblyStale`, and so do the listings that
  could include them, until an operator accepts the survivor. New writes work, and other partitions are not affected.
- One disk is away, and neither of the others can stand in for it: one is behind, and the other has crashed or been rolled back. That lasts until the
  disk returns or is declared lost, and `cairn admin status` names it. The disk may be a former member that has yet to hand over, if one member has lost its
  writes and the other two have crashed or are behind.
- A newer put, which may have been acknowledged, has no good copy left. The value before it is kept, and is served only with
  `x-cairn-read: possibly-stale`.
- The registry is down, and a key's third disk is away or its node has restarted. Its reads and writes then fail. With `memory_snapshots = false`, reads go on,
  except those of recent versions that the node which is asked has not seen on all three disks; so do writes, if that disk is already on record as behind.
- A move has just ended, its end is not yet ratified, and one of the two members that stayed is away. Ratifying takes the
  registry and most of the nodes. Without them nothing is rebuilt either, and no change to buckets, keys or rights is confirmed.
- The registry and the nodes' folders have gone back to before a bucket was created. It gives errors until a disk recalls it, and its rights must then be granted again.
- They have gone back to before a right was reduced, or CORS rules were replaced. Nothing is left of those until they are set again.
- They have gone back to before a bucket was removed. It returns as a private `NAME-recovered-ID`, and answers `PossiblyStale` until it is removed again. So does a removed bucket if a disk missed its deletes and its removal, and is back only after the registry was rebuilt or restored, or has made 16,384 more changes or so; or if two of a key's disks still have a value after the removal, which takes a failed put that was copied just then, or an old disk; or if a lost disk that missed an acceptance returns with a value that may have been given up.
- They have gone back to before some tombstones were dropped. All older keys answer `PossiblyStale` until an operator accepts what the disks have.
  Those that were probably deleted stay disputed: they and their listings give that error until they are deleted or put again.
- A disk or a backup turns up after the survivors were accepted without it, and a floor has risen since. The objects that only it has are disputed.
- The registry was rebuilt from a copy of the map from before an upgrade. Older keys may answer `PossiblyStale` until an operator accepts what the disks have, and those that only an old disk has stay disputed.
- A node can reach neither the registry nor most nodes, or those no longer have the changes of the map that it has missed. It then answers no question about a bucket itself, such as HeadBucket.
- A node has started, and has not yet been able to confirm the catalog with most nodes. Until then it accepts no access key and finds no bucket.
- A disk that is far fuller than its peers has fallen behind and has no room left, and one of the peers is away. Reads of what it missed fail until
  deletes make room or the peer returns. While its peers are there, such a disk gives up seats to any disk that has room.
- A restored disk has a write that the other two lack, and one of those is away. Its partition gives errors until that one returns or is declared lost.
- Two members have crashed, and the third is being opened. That lasts until it opens, fails or is given up.
- Two of a key's nodes went down together with the registry, and some node or disk has not been heard since. `cairn admin status` names it.
- The registry has just been rebuilt, and a node has yet to answer the roll call, because it or one of its disks is away. `cairn admin status` names it.
- The `state_dir` of two of a key's nodes cannot be written. Writes then fail, as do listings and reads of what was written meanwhile.
- The node is overloaded.
- Rarely, a single request: a get of more than one window whose source dies, if its key is overwritten too often or the other members are too slow for either to hold its version.
