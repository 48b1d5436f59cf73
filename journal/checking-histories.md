# Making a borrowed checker usable on real histories

**The problem.** Linearizability should be judged by a checker that we did not write, and Porcupine (the `porcupine-rs`
port) is the usual one. Reading its source showed three things that real histories would run into. It keeps a bitset of
the whole history for every state that it reaches, so memory goes with the square of a key's operations: over 100 GB for
a million. Its time is exponential in the operations that overlap, and the textbook treatment of a write that timed out,
"it returns at infinity", makes that write overlap everything after it; a killed node leaves dozens. And its time limit
uses threads and a clock, which a deterministic simulation cannot.

**Options**, weighed by reasoning and not by building each:

| | Why not |
|---|---|
| Our own checker. With unique values there is an n log n algorithm (Gibbons and Korach). | It would be ours, and deletes are not unique values. |
| Keep histories short and free of timeouts. | The interesting ones are neither. |
| Give an unknown write a deadline. | False alarms: nothing bounds how late a paused node delivers it. |
| **Leave out what cannot change the verdict, and let Porcupine judge the rest.** | Chosen. Its risk is a reduction that hides a violation. |

**The reductions.** An unknown put that nobody saw is dropped; one that was seen must have happened by the end of the first
get that saw it. Of all the gets of one value, only the first to end and the last to start are kept. A miss that encloses
another is dropped. A history is cut at writes that overlap nothing.

Unknown deletes were the hard part, since nobody can tell which delete a miss saw. They went into the model instead: sending
one adds to a count, and a get that misses while there is a value spends one. That is the same as letting the delete happen
just before that get, and overlaps nothing.

Against the risk, a property test compares the verdict with that of the textbook treatment, with nothing left out, on 50,000
nearly right histories. The time limit became a budget of steps, which replays.

**Measured**, on a busy machine: a recording of 1,502,440 operations by 256 clients, on 20,000 keys with Zipf popularity, is
read and checked in 2.0 s. A test finds one stale read among a million operations on one key, and shows it in three lines.

**Checking as the answers come.** The first plan for `cairn verify` was to check each key when it retires, which would report
a lost write on a quiet key hours late. But if a write is entered as unknown *before* it is sent, a key's history is true at
every instant, so it can be checked after every answer. A violation is then reported while the logs still show its cause.

**It finds things.** The first runs were against other stores, three nodes each and no faults, for 5 to 8 s. SeaweedFS 4.48
(3,456 answers) and Ceph 16.2 (7,583) passed. Garage 2.5, which does not claim to be linearizable, gave two violations in 2,852:
a listing that showed an object 1 ms after its delete was acknowledged, and a get that missed a value which an earlier get had
returned while the put was in flight.

**A cost.** `porcupine-rs` 0.3 lists the benchmark library `criterion` as an ordinary dependency, so we build that for nothing.

**Histories that it gave up on.** The search ran out of budget on about 40 key histories in 100,000 simulated runs, all with many
overlapping writes and some deletes, and the simulator passed over them. The second judge, Gibbons and Korach's zones, could only
pass histories without deletes. It turned out that deletes need no search either. Outside the stretches that the zones fix, a miss only
needs the latest write to be a delete, so it is never worse to put each write off until its window closes, and to spend the delete
whose window closes first. That sweep is exact, so there is no third verdict any more. It is ours, so Porcupine still judges first,
and a property test compares the two; they agreed on 3 million histories.
