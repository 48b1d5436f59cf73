# Healing a large cluster

The [first runs on separate machines](scaling-out.md) gave no wrong answer, but three of them did not end whole: 150 machines after a
partition, and 1,000 nodes after losing 20 and after a crash of all. This is why, and what was changed. The runs of 1,000 had 20 nodes on
each of 50 machines of four cores, so a node had a fifth of a core, and whatever costs it a second stalls it for five.

| 1,000 nodes | At first | After steps 2 and 3 | After steps 4 and 5 |
|---|---|---|---|
| After a crash of all | 10,779 disks unsynced at 134 s | no disk marked at 79 s; then 244 nodes fell silent | whole at 36 s |
| After losing 20 under load | not whole two minutes later | 1,470 disks behind at 100 s, and no rebuild begun | whole at 41 s, of which 15 are the wait to give them up |

The [last runs](scaling-out.md#1000-nodes) have all eight steps. Each column here is one run. The first crash came in the middle of 6,600 moves, and the others in an idle cluster. In the middle column, the load began while the cluster was still rebuilding disks that it had wrongly given up.

## 1. A move that cannot end

At 150 machines, 13 moves were left, and the network had not restored some links. The controller heard from both ends, so nothing was
ever tried again. Two scenes in the simulator, with one link cut, stayed stuck for as long as they ran. We did not prove that those 13
were across the broken links, as the machines are gone.

Three ways were weighed, and only the last was built. *A timeout on moves* cannot tell a stuck move from one of 100 GB. *Copying by way of a
third node* would also heal a member that is behind, but it doubles the traffic and adds a second way of calling. So the target
*says whom it cannot reach*, in the report that it makes anyway, and the planner cancels and avoids moves across such links. A rebuild is
cancelled only if another disk could make it.

A test then showed another move that never ends. The planner had started 18 moves on reports that were a second old, of a cluster that had
filled in two. The targets stopped at 96% full, and from then on clients were refused for lack of room. A target that runs out of room
now says so too, and keeps only the moves that fit. That test then passed 60 seeds of 60.

## 2. What every node is sent

A round was recorded as a list of partitions, at 11 bytes each. After a crash of all that is 1.6 million entries, for each of 1,000 nodes:
about 19 GB out of etcd, by arithmetic. The usual outcome now has a short form, "with both peers in all my partitions but these". A property
test holds it to the long form, whatever happens during the round. A round also waits while its peers are still opening, or it would not be
the usual one.

| `cold_start`, 150 simulated nodes, a crash of all | Before | After |
|---|--:|--:|
| Bytes of deltas | 3,209,000 | 528,000 |
| Processor time of the whole simulation | 366 s | 115 s |

We demanded less than a byte a seat after a crash of all, on a seed that happened to give it. When other changes moved the timing, 96 seeds of 30 nodes and
6,144 seats gave from 834 to 83,440 bytes, and only 28 met it. For a while the test bounded the mean at nine bytes a seat instead. That was the wrong response, and it hid a bug.

Our guess at the cause was that a round which misses a late peer is still recorded at length, so we first built a second short form, which names the peers that were
away. It helped little: 27 of 48 seeds still failed, the worst at 46,552 bytes. The trace of that seed showed why peers were late at all. The old controller's lease outlives the crash, so
the nodes that start first hand their openings to a node that is still down. They waited up to ten seconds for it, with all their other changes queued behind. Ten disks opened that
late, were given up meanwhile, and were rebuilt. A behind record, which puts wait for, would have stood in the same queue.

A controller is now waited for between 20 and 100 of the periods in which it gathers changes, and at least 50 ms. At 1,000 nodes that is 2 to 10 s, which has not been run on machines. After
that the node tries the registry itself, where it used to fail the change.

| Bytes of deltas, 96 seeds, limit 6,144 | Nodes start 2 ms apart | 40 ms apart |
|---|--:|--:|
| The shorter wait alone | 818 to 1,233 | 22,784 to 31,096 |
| With the second short form too | 818 to 867 | 2,641 to 3,789 |

So the wait was the cause, and the short form earns its place when nodes come back slowly, as machines do. The test has its first limit again, on every seed and at both paces.

## 3. Handshakes

Each disk probed each of its 262 peers, all at once: 3,000 calls from a node, and a thousand handshakes. Now a node's disks share one probe for each
peer, 16 at a time. Idle disks look at the map once in a *lull*, a millisecond for each node in the cluster, and the controller rests for eight times
as long as a plan took. These went in together with step 2, and were not measured apart.

## 4. Applying a delta

We had expected that to be enough, and it was not. About half of a machine's time went to looking up partitions and disks in persistent trees, while applying
records of rounds. A node that is doing so answers nobody, so it was called silent, and its proposals timed out and came twice. The tables now have two levels
of pages, a round with both peers is graded without looking at votes, and a record that comes twice is refused before it reaches the log. Applying records is
still the largest item in the profile of a recovery.

## 5. The controller lost every race

In that run the dead disks were still not given up after 100 s, with `rebuild_after` at 15 s. The map changed 50 times a second, and ten disks a second
were cleared. Our reading is this. A node whose relay failed once went back to appending for itself. The controller, which has the largest batch and backed off
like the rest, then seldom won a swap, so more relays failed. That state feeds itself.

Now a node relays whenever the log has just grown, and not only after losing twice. It bears with a failing controller for as long as the log is busy, up to a
limit, except for behind records, which puts wait for. And the controller does not back off. The map then changed 6 times a second during a rebuild, and 16 after a crash.

## 6. Everybody canvassed

Ratification came in on the same day. A node that had not yet asked who the controller is took itself for it, so in a new cluster of 1,000 nearly every node
asked all others for their vows: 481,811 handshakes timed out, and the start took 29 s instead of 17. Only the controller, or a node that has waited its turn, now does.

## 7. Seals, before they showed

No run had lasted the ten minutes after which partitions are first sealed. Reading the code showed that disks which start together would seal together, and
that otherwise each seal would cost two peers a round of their own: by arithmetic 1,700 rounds a second among 1,000 nodes. Each disk now seals at a phase of its
own, and settles all its new seals in one round, twice a period. Among 30 simulated disks that took 107 rounds instead of 309. A partition that waits for this
keeps its short row in the map. What a node is sent about seals still grows with the cluster, to about 15 KB a second at 1,000 nodes (arithmetic again).

## 8. Listings

A listing of all disks started over if any partition had changed epoch meanwhile, and while a large cluster heals one always has. Now only the disks of those
partitions are asked again, until each has had a quorum within one epoch, and their keys are read singly. We also thought of accepting pages across a mere fence. That
would spare most second passes, but needs an argument of its own about who may vote, where this way needs none. In the simulator, with 360 disks and constant
change, the old listing failed and the new one does not. Among 1,000 overloaded nodes, 14 of `cairn verify`'s 2,014 requests still failed; it does not say how
many were listings.
