# What "ready" means, and who may take a node's name

Both were found from outside, on real processes. No test had asked a node that was cut off whether it was ready, and none had started a node at another address.

## Ready

`/health/ready` said only that the node had started. A node that was cut off answered 200 while 192 of 192 gets through it failed. The options were weighed by reasoning alone.

| | Why not |
|---|---|
| Go by the map | A node that is cut off has a map in which all is well. |
| Go by clients' failures | A load balancer then takes the clients away, and nothing says when to send them again. A stranger could also cause failures. |
| Demand a quorum in every partition | One partition that is down would take every node out of service. |
| Demand a working disk, or the registry | A node serves without either. |
| **Ask for 15 keys each second, as a get would** | Chosen. It tests the network, the map's history and the disks' votes together. |

Most of the keys must have a quorum, so a node that can serve only six in ten stays ready. The keys are fixed, so that chance cannot flip the answer, and a check that passes counts for 4 s.
A replica that says it is busy has answered, since turning clients away from a busy node overloads the next. The clock is compared with [the median of five](whose-clock.md); if all are wrong
together, nothing notices.

## Who is who

A node is known by its name, and any process with that name could change its address in the map. A clone then opened stale copies in place of the live disks, or found its paths blank and reported the live disks lost.

| | Why not |
|---|---|
| A random id in the node's folder | It is copied with the folder. |
| Only an operator may change an address | Containers get a new address at each start. |
| Take over when the old address is silent | A clone that is restarted until it succeeds would win at the original's next reboot. |
| **That, and only with every disk that the cluster counts on, as far as it was known to have flushed** | Chosen. A copy that passes is as good as the original. |

The disks are only read for this, because opening a store may raise its flush count, and a stale copy would pass in the end. A machine with no disks gets the name once the old ones are given up, so a
replacement needs no operator. Both conditions rest on timers, so the change of address is conditional on the address that was examined, and the node that loses its name does not take that map. It can
then append nothing to the registry, and stops. A move costs 4 s more than it did.
