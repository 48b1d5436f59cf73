# What can be read is in force

**The problem.** Scripts on real processes showed [settings that read as set and were not](bugs/a-setting-reads-as-set-before-it-is-in-force.md), and [revoked keys that worked](bugs/a-lost-right-works-through-a-node-with-an-old-map.md).
In both, a change was in the map, and some nodes could go on without it. Only the chosen designs were built. The others were ruled out by argument, so they have no numbers.

## Rights

| Option | Why not |
|---|---|
| A lease: refuse all once the map has gone unconfirmed for 15 s | Three members that answer each other must serve while the registry and most nodes are down. From inside, that looks just like being cut off. Safety would also rest on a timer. |
| Only judge again after the quorum has answered | It helps only if something else has fenced the partition meanwhile. |
| Only fetch the whole map | It leaves the moment of a node's return, and members that are cut off together. |
| Replicas refuse callers from before the last withdrawal, with no new epoch | It would spare conditional writes in flight. But it is a second kind of fence, beside one that the model and the simulator already cover. |
| **Fence, barrier, and judge again** | Chosen. It reuses what a change of mode does, and needs no delay at all. |

The price is that `revoke-key` gives an error while a partition has no quorum. The key is then refused wherever the map has arrived, and the error says so.

A first version failed every request whose key had lost anything since its admission. An existing test showed that a batch delete with a slow body then got 503, where it used to name the keys that are denied. So rights are compared from when the XML has arrived.

## Settings

| Option | Why not |
|---|---|
| Show the old value until the barrier ends | That is as false: most partitions already go by the new one. |
| Record the barrier's end in the map | A node that has just started could then answer while a partition is down. But it takes a new format, a second delta for each change, and a reader's barrier all the same for when the setter dies. It would do nothing until the level is raised. |
| **The reader runs the barrier, and its node remembers** | Chosen. It uses only messages of 0.2.0, so it holds during an upgrade. |

The barrier used to end with a read of the registry. It now takes most nodes' word if that is down, or no setting could have been read then.
