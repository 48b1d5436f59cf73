# The layers of a node

**Problem.** `Node` was extended in more than twenty files, and each could reach all of its state. Ten pairs of `cluster`'s modules imported each
other, `replica` and `coordinator` among them. The compiler allows this within a crate, and nothing else checked it. Now a test in `xtask` does.

**Choice.** `Node` keeps the map, the way to peers, the environment and the memory that its parts share. `RestoreGuard`, `Coordinator`, `Replica` and
`Host` are built on it and own their state. `cluster/src/lib.rs` draws the layers. Three things pointed the wrong way:

- A node calls itself without encoding, and so has to reach its replicas. It now holds a weak reference to a `Service` with two methods. A local call
  upgrades that reference where it used to clone one, and allocates no more than before. This was not timed.
- A replica used the coordinator to stream a copy, to sweep and to repair. Streaming went below both (`body.rs`), and the other two above both (`maintenance`).
- Messages named types of `upkeep`, `replica` and `follower`. Those are plain data, and moved into `message`.

**Not chosen**, and not built. Letting `Coordinator` dereference to `Node` would have spared every `self.node.`, but a reader could not have told which layer
a call belongs to. Moving `follower/divergence.rs` into `restore` would have made the two import each other: the follower has to refuse another history, and the
guard needs the follower.

**Behaviour.** The trace hashes of 60 seeds (40 of `cluster`, 10 of `swarm`, 10 of `forks`) are the same before and after the move, and before and after the
renaming that followed.

**Cost.** We hoped for fewer lines, and got 367 more: constructors, imports, and lines that `self.node.` made wrap. The common shape of background jobs
and `cairn admin jobs` added 433.
