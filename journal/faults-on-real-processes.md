# Faults on real processes

**The problem.** The simulator runs the shipped logic, but not the shipped sockets, threads, disk driver, S3 front door or start-up.
Those need real processes, real signals and real packet loss; and a test that passes there must be known to be able to fail.

**Partitions.** A proxy between the nodes would not show what TCP does when packets vanish, and rules in the machine's own firewall
would outlive a test that is killed. So each test starts itself again in network and process namespaces of its own, where the kernel
cleans up. (By reasoning; the alternatives were not built.) It works as root and as an ordinary user.

**Two sets of keys.** A load that keeps overwriting hides losses: the next put repairs the key before anybody reads it. So beside the
load there are witnesses that only the test's steps touch. Both go through the history check, so no scenario has to spell out which
answers are allowed.

## Can they fail?

All twenty passed on their first run, which proves little. So we broke the server on purpose, one thing at a time, and ran the 18
scenarios once for each:

| Broken | Scenarios that failed |
|---|---|
| Most flushes do nothing | The three with a power cut of all nodes |
| Replicas report versions that are not yet durable | The same three |
| No behind records | The survivor that had missed writes: 29 wrong answers |
| Unsynced disks vote | Both with two of three wiped |
| No write-back | One, with a node cut off, on a single answer. That is luck; the simulator is the real guard here. |
| Old disks are not noticed | **None** |

The last was a hole in the tests. A rolled-back disk is also unsynced, and that alone keeps it from voting while the node with the
writes may still return. Only once that node is given up for dead does it matter that the disk is known to be old. We added that
scenario, and it fails with the rule left out. Fencing, joint quorums and the seal were not tried here.

## What the soak found

No wrong answer, and one failure. Four minutes into the first run on four nodes, the cluster was not whole 120 s after a storm: one disk
stayed behind in all of its 192 partitions. We first suspected the sync rounds, and found nothing in them. The storm's last fault had
slowed a disk of that node a thousandfold. The fault layer did that by sleeping for a multiple of what each request really took, and
did not wake when the fault was lifted; on that very busy machine, one flush of 130 ms would have stalled the disk for 130 s. We fixed
the fault layer, gave it a test, and started the same seed again with the soak unchanged. The cause is inferred and not proved: the
full logs were deleted by mistake, and their last lines say nothing either way.

| Commit | Nodes | Seed | Ran for | Episodes | Answers checked | Wrong | Longest silence with one node faulty |
|---|--:|--:|--:|--:|--:|--:|--:|
| `68b78f7` | 4 | 101 | 4 minutes, then the failure above | | | 0 | |
| `68b78f7` | 3 | 101 | 1 hour | 494 | 1,190,374 | 0 | 1.38 s |
| `9b21b2e` | 4 | 101 | 1 hour | 538 | 1,304,216 | 0 | 2.47 s |
| `5b97e2c` | 3 | 202 | 25 minutes | 212 | 510,429 | 0 | 1.52 s |
| `5b97e2c` | 4 | 202 | 25 minutes | 211 | 533,275 | 0 | 1.99 s |

The machine was shared, with a load average mostly between 100 and 300 on 32 cores, so the load fell short of the 500 requests a
second that it asks for. Three variations of 8 minutes each also passed: one with twice the live data, where puts were now and then
refused for lack of room, and two with small objects and no pause between requests.

2.47 s is close to the limit of 3 s; we do not know how much of it was the busy machine.

The hour was run again at `c51324c`, with most of the work on speed in, at a raised priority on a machine with a load of 30 to 160. Three nodes passed 507
episodes and four passed 530, with no wrong answer. The longest silences were 0.89 and 1.02 s.

**Not shown.** No hour on four nodes has passed on later code. With etcd and on the `hdd` profile the soak has run
for only five and four minutes. One earlier run on etcd failed, with a silence of 3.03 s at a load of 134, while two other clusters on the machine stalled too.

### A silence of six seconds

At `c8219df`, at a load of about 120, three nodes passed their hour. Four failed after twelve minutes: no put at n2 for 6.0 s, in an episode in which n3 lost packets
while partitions moved to n2's new disks. The likeliest cause is a stall of the machine's one disk. That is inferred and not proved, as nothing timed that disk.

- The other cluster shared nothing with this one but the machine. It stalled too: both took 10.6 to 10.7 s to be whole again, and were so within 60 ms of each other.
  Its 20 other episodes of that kind took at most 2.6 s, and had silences of at most 0.7 s where this one had 2.8 s.
- The processors did not stall: a one-second timer of n2's kept its phase to 15 ms. No node logged a silent peer.
- With all files in memory, we staged 183 episodes of lost packets, most of them just after a node came back empty. The longest silence was 0.99 s.
- Freezing the file system for 6 s gave silences of 6.3 to 6.4 s, three times in three.

The simulator did show [waits of up to five seconds](bugs/waiting-for-a-silent-member-during-a-move.md) in such a scene. Each holds up one request, and all four of a node's
clients would have had to meet one. They cannot be ruled out, but do not explain the other cluster.
