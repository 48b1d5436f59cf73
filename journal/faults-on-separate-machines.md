# Faults on separate machines

Every other test shares one kernel and one clock. These runs were on virtual machines that could really lose power, be cut
off and be destroyed, with a three-member etcd on three more. [scaling-out.md](scaling-out.md) describes them. Each cluster
was made with `cairn setup`.

## Six nodes

Twelve disk files each, in three zones, with `cluster.rebuild_after=30s`, in a build with debug assertions. These machines keep
direct writes through a power cut, so a cut by itself would not test flushing. The nodes therefore ran with Cairn's own fault
layer, which drops and tears what was not flushed.

Two client machines sent requests to all six nodes for 215 s: `cairn bench --history` in an open loop (2,500 thumbnails a
second from one, 200 of the archive mix from the other), and `cairn verify --history` from each.

| At | Fault | Requests that failed meanwhile, of the archive client's |
|---|---|---|
| 10 s | One node loses power, for 5 s. | about a sixth: its own share |
| 25 s | Two nodes in different zones lose power, for 6 and 9 s. | about a third |
| 42 s | Two nodes and one member of etcd are cut off from the rest, for 15 s. Clients reach both sides. | about 45%: a third, and keys with two copies there |
| 65 s | One node can hear but not be heard, for 10 s. | a sixth |
| 83 s | All nodes and all of etcd lose power. The nodes are started before etcd. | all, until about 2 s after etcd was started |
| 103 s | One node is paused for 8 s. | none; its own waited |
| 120 s | One machine is destroyed, for good. | a sixth, from here on |
| 152 s | The node that its partitions are being rebuilt on loses power, for 4 s. | a third |
| 166 s | Another node is cut off, for 10 s. | a third |

**All four histories were linearizable** (495,871, 40,028, 65,289 and 64,957 operations), no byte was wrong, and `verify` saw no
violation. `/health/whole` answered 200 within 5 s of the last heal, with no operator. It was run once, and passed. The last
column is from counts of errors in each 3 s; the clients have no load balancer, and go on sending to dead nodes.
