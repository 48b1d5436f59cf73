# Whose clock says that an upload is old

**Problem.** An upload was dated by the clock of the node that created it, and each of its three replicas expired it by its own. An outside review set one node's clock
eight days ahead, and that node aborted 30 of 30 open uploads. A coordinator whose clock is behind has the same effect, which the review had not tried.

**Why no check saw it.** The simulator does make wall clocks jump, but nothing in it demands that an upload stays open: an expired one is just a request that fails.

The options were weighed by reasoning alone.

| | Why not |
|---|---|
| Count time on each replica's steady clock, from when it first saw the upload | A restart begins the count again, unless it is stored for each upload. It cannot serve rules that name a date. |
| Have the controller write the time into the map | That is still one clock, and the map would never stand still. |
| Keep an offset from the peers' clocks in the background | It is wrong between a jump, or a suspended machine, and the next measurement. |
| **Read several clocks whenever the time matters** | Chosen. It keeps no state, and costs CreateMultipartUpload one more round trip. |

The result is an interval, from the lower median to the upper. With an odd number of readings it is a point. With two that disagree nobody can say which is right, so
creation takes the later and expiry the earlier, and the error is always a delay. Three scenes cover a replica, a coordinator, and a replica that hears only one other clock.
Each expired the upload early in 24 of 24 seeds before the change.

Lifecycle rules can judge age with the same `ClusterTime`. An object's own date still comes from its coordinator's clock alone, as a put cannot afford the round trip. The
signature check keeps that within 15 minutes of the client's clock, and no closer; such rules must allow for it.
