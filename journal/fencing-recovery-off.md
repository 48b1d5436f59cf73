# Fencing recovery off

## The problem

An earlier study of the code found recovery from restored backups woven through the ordinary protocol. A replica's commit passed seven guards, spread
over `replica/mod.rs` and `replica/write.rs`. Their files lay in three modules, the 70 files of scenes in one folder, and `DiskOpener::judge` mixed its reads,
its decision and its proposals.

## How the moves were checked

A simulated run has a trace hash, which `cairn-sim cluster --seed N` prints. Those of 300 runs were compared before and after each step: seeds 1 to 240 of
`cluster`, and 1 to 30 of `restores` and of `forks`. The hashes do notice changes: merging other work altered 126 of them once, and all 300 once.

| Step | What it gains | Hashes changed |
|---|---|--:|
| Files move to `recovery/` and `upkeep/recovery/`, and scenes into 11 folders | One name to look for; one filter runs a mechanism's scenes | 0 |
| `recovery/gate.rs` | A replica's put and get no longer name vows, the archive or flush notes | 0 |
| `Config::barriers` is deleted | One way to write the log | 0 |
| `judge` is split | Its decision is a pure function, with a table of 15 kinds of disk | 0 |

Random runs seldom reach a diverged or misplaced disk, so for those branches the scenes are the evidence. Speed was not measured.

## What was chosen, and why

**Three places have the name `recovery`, where one was wanted.** Replicas use the guards, so these lie below them. Vouching, the roll call and the watch for
twins are methods of `Host`, which lies above. In one module, that module and `upkeep` would import each other. The other way out, a trait with a dozen of
`Host`'s methods, would have hidden the cycle and not removed it, and was not built. `follower/recovery.rs` lies below all of them.

**The write path has a wrapper as well as two gates.** `before_write` and `before_ack` stand on either side of the store's flush. But the vows cannot go in
either: the disk's shares the write's flush, and the node's is saved meanwhile. In series, the first write of each epoch would take an extra flush or two.
So `with_map_saved` wraps the request. Admission also asks the gate two questions, since it must do so under the fence.

**The coordinator needed no code from recovery.** Its gate before a request was in one place already (`Attempts::route`), and the map leaves unratified seats
out of every quorum. Its new `before_ack` only asserts.

**Gathering a disk's facts is not free of effects.** Whether its history is admitted, and whether it is taken back after a loss, are the map's answers to proposals.

## Assertions

These now stop the process, in release builds too. Each checks the node's own bookkeeping, and none the bytes of a disk or a peer.

- A write is acknowledged only when a quorum has flushed it, and every other seat has too or is marked.
- No disk opens or is formatted while its node waits for a restarted registry, and a running node never begins to wait.
- Only an operator's command has a diverged disk formatted.
- One save of flush counts runs at a time.
- A proposal with a condition is never relayed. This was checked in debug builds only.

## What the study wanted deleted or swapped

| Item | Outcome |
|---|---|
| `Config::barriers` | Deleted; commit 800fa047 has it. The store's oracle lost its allowance for a batch in two parts, and the eight seeds that tested that. The random draw stays, so the other kept seeds keep their scenarios. Three of those (789, 2122, 52570) had barriers, and now run without. Each of their bugs has another seed. |
| Map format 8, `omitted` in the stored map, handmade HTTP for etcd's metrics | Already gone. |
| `doubt_if_unnoted` and its helpers | Kept: they guard the data of 13e223f. |
| Comments that say "No gain was measured" | Kept: each switch that is off by default must say what it gains. |
| `log_queue.rs` for `tracing-appender` 0.2.6 | Not swapped, going by its source. If its queue is full at exit it prints to standard output, which blocks for good where that is the same unread pipe as the log. Its bound is in lines and not bytes, and it logs nothing about dropped lines. |
