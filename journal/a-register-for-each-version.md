# A register for each version

## The problem

Any key that could upload could also destroy every object for good. An earlier study, which tried Cairn as an operator would, named that as the first thing that keeps an archive from moving in.

## The options

These three, and the figures in this table, are from that study.

| Design | Why not, or why |
|---|---|
| A head register that links to entries | A link counts its bytes again (64 MiB became 128), and rounds copy both keys. |
| The list of versions in one register | Each put is a claim: ten round trips and two flushes, and the list is rewritten. |
| **A register for each version** | Each chunk keeps one owner, so rounds, garbage collection, scrub, seal and floor need no new rule. |

The study's model of the third held in 2.3 million runs, and failed without any one of seven rules. Each is a `Rule` here. `crates/cluster/README.md` says what was built. This entry has the
choices that the model left open, and where the code departs from it. The options that lost were reasoned about and not built.

## A get

In the model each member gives its versions down to the first live one, and the coordinator merges the lists. That would be a second quorum read, beside the one that has hedging, the choice of a
hard disk, read repair, behind records and the check against memory snapshots. A scan and then an ordinary read would reuse all that, but take two round trips.

So each member answers for its *top*: the highest register of the name, tombstones included. That only rises, so the existing quorum read can treat it as one key (`coordinator/tops.rs`).
Three cases do not fit, and take the slow way:

- **The top is a tombstone.** The get scans the name as a listing does, scans again for the second look, and opens the version. That is four round trips where the model has two, and three once the floor has passed the delete.
  Only the last reads a disk. It lasts until the tombstone is dropped.
- **A member has a newer top than the answer.** In one register, "this or newer" counts as holding it. Among versions it does not, and a version that had been read could then be lost with one disk. So
  the get reads that register once more, unless it knows it to be committed (`Rule::ExactHolders`). The model never had this hole, as it compares lists.
- **Versions and positions are in different orders.** A conditional put stands just above what it read, but has its ballot as its version. With an overlapping put the two orders can differ.

On a hard disk a get must not wait for the flush of a newer version. The store could already show the entry that a write replaces. It now also remembers, while it is slow, which keys are being created (`Handle::first`).

## Failed puts

The model's claim merges all that the members have of the name. With 100,000 versions that is a scan of them all for each delete by id. Here a claim settles every put that a voter has not seen finish, and
compares the members only from the top down to the version that is current after the claim. A failed put beneath that can become current only through another delete by id, which then reaches it.
That depends on which deletes came before, so it is done under the ballot, and not before the queue as for a single register. The price is that a failed put which lies deep on one member may appear in a
listing of versions later.

A put that reserves twice names a register that it never writes. Voters drop the first by its writer id. Otherwise the name's claims would need all three members from then on.

## What the model got wrong

Both were found by reading the first build, and the scenes in `versions/late_disks.rs` failed on it.

- **A delete by id that found nothing wrote nothing.** The model does not count that as a write, but S3 answers 204. A former member then handed over a failed put of the null version, after its
  acknowledged delete. A version that an operator had given up came back in the same way. Such a delete now writes a tombstone.
- **The rule for hand-overs destroyed acknowledged versions.** It takes what two voters lack for a failed put. After `accept-survivors` that is untrue, and the model has no doubt. Such a version is now handed over as disputed.

The random runs found one more, in the code and not the design. A page of a listing that began within a name compared ids to find the latest version. So it could mark an old null version as the latest, if
that was being replaced (`swarm`, one seed in 304). It now compares positions.

## Claims that never ended

A delete by id is the first delete that must be a claim, so the simulator's last phase now needs claims to succeed. In about one run of 300 one did not, for 120 s. That run (`cluster`, seed 538426668259462) had
`behind_after` at 1 ms, a timeout of 500 ms, a seal each second, and disks of up to 100 ms.

- The claim recorded a slow member as behind. That member began an epoch to catch up, which ended the ballot. Now a name whose claim has lost its epoch waits a quarter of the timeout for a member that is up. With this alone, the seed was still stuck.
- The delete of an absent null version expired with each rise of the floor, and so did each tombstone that took its place. In a bucket with versions, a tombstone's claim no longer expires.
- A delete by id gets a fresh timeout after its first interruption. The seed passes with this and the last change, which were not tried apart.

Three of ten other stuck seeds stayed stuck, and [needed more](fresh-seeds-after-three-features-met.md#the-stuck-deletes). A claim still needs one epoch that lasts as long as it does, and turns are still not fair.

## Smaller choices

- **A bit in the kind, and not three more kinds.** `Kind::Version` is 16, and that bit says that a position follows the name. A version's salvaged value, spares and scraps are then of the kinds that an object's are, and their code is unchanged.
- **A marker is a typed extension** of its index entry, and not the study's `parts = u16::MAX`.
- **A hand-over drops less than in the model**, where any entry that is born later drops a version which the members lack. A plain put of another version shows nothing about it, so that does not count here.
- **A partial write of the null version is still made void** if no change of mode lies between it and the value before. The study never does so in a bucket that has had versions. Otherwise it counts as a loss, and the value before is salvaged.
- **A name with a zero byte gets no ids.** Its versions would sort among those of the name before the zero. To escape the byte would change how every key is parsed.
- **One delete for each claim.** The study suggests 1,000. That is not built.

## What it costs

`tests/version_costs.rs` asserts the counts. A put is one round of `Reserve`, one of `Commit` and a flush of each disk. A get is one round and one read of one disk. They are the same when versioning is off, enabled or
suspended, and with 100,000 versions. An unversioned bucket pays a few look-ups of its mode in the map, and on a slow disk an entry in a queue for each new key until its flush.

An entry of the index takes 35 bytes more: 91 against 56, for 20,000 empty objects with random names of 40 bytes.

`archive` ran on two clusters of three nodes at the same time, one with a versioned bucket: the dev profile, disks in memory, 6 clients, 5 s, on a machine whose cores were all busy with other work.
Runs that took turns differed fourfold among themselves, and showed nothing.

| Seed | Unversioned, operations/s | Versioned | Ratio | Ratio for each core-second |
|---|---|---|---|---|
| 1 | 408 | 400 | 98% | 95% |
| 2 | 461 | 421 | 91% | 87% |
| 3 | 438 | 432 | 99% | 96% |
| 4 | 400 | 365 | 91% | 92% |

Hard disks were not measured.

Deleting a name's versions from the newest down is quadratic until the tombstones are dropped, as each delete and each get passes all the earlier ones. From the oldest up it is not.
