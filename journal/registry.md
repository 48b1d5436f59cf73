# The registry

## Positions, not epochs

The starting design had a map "versioned by epoch", and asked that an etcd restored from a backup be noticed.
Three ways, compared by reasoning alone:

| | A wiped etcd | A restore | A restore that has grown past us again |
|---|---|---|---|
| Refuse a head whose epoch is lower than ours | yes | yes | no |
| That, and a random id for the registry | yes | yes, but the id adds nothing: it is in the backup | no |
| **A digest chained through every delta** | yes | yes | yes |

The last column is no curiosity. A node that has lost its copy of the map, or a new one, starts from the
restored etcd and appends to it. With epochs alone, a node that was paused meanwhile would then apply deltas
from one history to a map from another. Eight bytes a position close that, and the same digests let the etcd
client distrust its own watch for free.

## One watch a node, or one a call

`watch(position)` is a long poll, which is the easiest thing to simulate and to send over a network. The plain
way to build it on etcd is to read, open a watch, wait for an event and read again. The other is to keep one
watch open between calls and use the events themselves. Both were measured with
`examples/etcd_load.rs`: 1,000 clients with their own connections, each reporting 400 bytes a second, and 10
changes a second for 15 s; etcd 3.4.23, three members of three threads each, on loopback. Two runs each,
alternating, in the development profile, on a 32-core machine that other builds were using (load 5 to 10).

| | Append, median | Change reaches all: median | worst | etcd's CPU, all members |
|---|---|---|---|---|
| A new watch for each call | 157 and 186 ms | 1.2 and 1.4 s | 2.2 and 2.5 s | 283 and 292 s |
| **One watch, kept** | 4.9 and 6.7 ms | 12 and 13 ms | 38 and 110 ms | 64 and 73 s |

The first saturated etcd, and took longer than 15 s to get its changes in. (To repeat it, make `watch_log`
drop the subscription that it kept.) The second still costs etcd three to four cores at that rate, so changes
have to stay batched.

## Reports fill etcd

The same runs left 69 MB in use after 118,000 puts, 590 bytes each. At 1,000 reports a second that is etcd's
default quota of 2 GB in an hour, after which it refuses every write; and its automatic compaction is off by
default. So the controller compacts etcd's history itself.

Liveness could have been an etcd lease for each node. A stamp that changes with each report needs no second
call, and means the same in all three registries. Reading 1,000 reports takes 35 to 43 ms.

## gRPC by hand

The usual client crate needs `protoc` to build. The JSON gateway would need no message declarations, but
puts base64 and a proxy hop under every watch event. Fifteen-odd `prost` structs with only the fields that we
use came to 200 lines. This was not measured against the gateway.
