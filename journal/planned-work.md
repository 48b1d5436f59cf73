# Planned work moves no data

An earlier study stopped a rack. After ten minutes it was rebuilt on the others, and moved back on its return. To prevent that, an operator had to
change `rebuild_after` in every file and restart every node, twice. Nothing said whether a node was safe to stop. And SIGTERM closed the S3 port
in the moment that readiness failed, so a balancer had no time to notice.

## What each change gains

Five nodes of one disk under `cairn dev`, with `rebuild_after` at 10 s. Each in turn gets SIGTERM, and is started 22 s later. Four clients put and verify
objects of 32 KiB (33 MB at first, about 120 MB at the end) over kept connections, and never retry. They leave a node after three failed readiness
checks a second apart, as HAProxy does. One run each, on a busy machine.

| | Failed requests | Copied by the other nodes meanwhile | Any move |
|---|--:|--:|---|
| No maintenance and no notice, as before | 421 of 21,022 | 237 MB | yes |
| Maintenance | 387 of 18,057 | 0 | no |
| Maintenance and 5 s of notice | 0 of 18,055 | 0 | no |

The node that returns still fetches the writes that it missed. `safe-to-stop` took 27 ms there. Like `status`, it asks every node; it was not timed on a large cluster.

## Choices

These were made by reasoning.

- **A deadline in the map, by the cluster's time.** A timer in the controller would start again with each new controller, and a rolling restart makes many.
  The controller ends a maintenance once most of five clocks say that it is over. Safety rests on none of this: it only puts off giving a disk up.
- **A zone is its nodes at the time of the command.** The map then has one kind of entry.
- **Only the node's absence is excused.** A disk that fails or hangs while its node runs is rebuilt as usual. A node that is cut off counts as absent, for work on a switch.
- **A second loss does not end the maintenance.** The first idea was to give the absent node up then. That gains nothing: a move needs two of the three
  members, so those partitions wait for the node either way, and all its other partitions would be copied as well. The lost disk's other partitions
  are rebuilt, and the first line of `status` asks for the node.
- **`safe-to-stop` counts other nodes in maintenance as stopped.** Otherwise two scripts could both be told to go ahead. If each starts its maintenance first, at most one is.
  It also asks each node whether it is stopping, since the map shows nothing during the notice. `maintenance` itself is never refused, so that a whole cluster can be shut down.
- **Answers close their connections during the notice.** A balancer that works on TCP leaves open connections alone, and one that is closed while idle may have a request on the way.
  This was not measured by itself.

## What it costs

Data has two copies for as long as the operator asks, up to seven days. Each stop takes 5 s longer, but not in `cairn dev`.
`safe-to-stop` does not know where etcd's members run.
