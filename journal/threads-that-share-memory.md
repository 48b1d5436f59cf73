# Threads that share memory

**The problem.** A review planted twelve bugs in `disk` and `store`, and the tests missed four. One was a lost wake-up at the store's lock,
where a request that found the lock taken was left for its holder. The simulator has one thread and never took that path. Two tests had real
threads, and only the interleavings that the machine happened to give.

## What was removed

Nothing was timed anew. These are the means of [the figures](cpu-per-request.md#waiting-for-a-store) for which each was kept, on a machine where a single
difference under 5% proved nothing.

| | Gain on `thumbnails` | |
|---|--:|---|
| Requests left for the lock's holder | 3%, and 2 ms of the p99 of puts | Removed |
| Copies of busy keys' versions, outside the lock | 4% | Removed |
| Spinning before sleeping | 7% | Kept. It shares nothing more. |
| [Zeros ahead of the log](the-time-of-a-write.md#zeros-ahead-of-the-log) | 10% with 12 disks a node, and up to 5% otherwise | Kept, and explored |

The two that went may cost 7% together. The store is now one lock and three published numbers.

## Exploring the rest

Shuttle's locks work only inside an exploration. The usual way is a build with a flag of its own, which `cargo test` would not run. Swapping them in
under `cfg(test)` would break the store's fuzz tests, which use the same lock outside any exploration. So `crates/interleave` has locks that are
shuttle's inside an exploration and ordinary outside. They also let another thread run just *after* an unlock, since most wake-ups here are sent
through channels that shuttle cannot see. Loom was not tried: an exploration of the handle runs a whole store, which is too much for an exhaustive search.

The explorations found no bug. Each of these was planted, and caught:

| Planted | Seen as |
|---|---|
| A disk's thread lets go of the lock between looking at the queue and waiting | a deadlock |
| The ring's thread does so before it says that it sleeps | a deadlock |
| A stopped store does not wake those who wait | a deadlock |
| The flush count is published after the answers | a count below an acknowledged write |
| A plain write does not exclude the zeros ahead of the log | a lost write |
| A waiter subscribes after it has looked, in each of the map's follower, the latch and the turns | a deadlock |
| A call wakes its connection only if that is waiting already | a deadlock |
| A drain takes the fence shared | a write of the old epoch after the drain |
| A budget is read and then added to | two holders of the last share |

## The other three planted bugs

- **No `fdatasync`.** SIGKILL leaves writes with the kernel, and the fault layer stages its own power cuts, so nothing depended on the call. Counting calls
  with `strace` would need that tool, and would not show that the answer is heeded. A seccomp filter that fails the call shows both. It catches removing the
  call and ignoring its error.
- **Offsets that wrap at 4 GiB.** Extents are used lowest first, and no test wrote so much. With extents of 1 GiB, the first move goes beyond 4 GiB after one
  gibibyte of zeros, which takes half a second. That needed such extents to work: their size overflowed a multiplication by four. A second test writes a real
  sparse file beyond 4 GiB and 2 TiB.
- **A root that does not wait for an abandoned merge.** Random scenarios abandoned two merges in 200,000 runs. Keys of 1,200 bytes on a tiny disk make a merge
  need twice its estimate, and the rig can now hold chosen writes back. My first versions of that story passed without the edge: they also held a write of the log, so
  nothing went on that the late writes could have hit.
