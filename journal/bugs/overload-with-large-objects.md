# Overloaded with objects of about 1 MiB, a node serves almost nothing, and blames its replicas

Kind: hang or crash. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

Three nodes with one hard disk each, half gets and half puts through one node. With 1,200 clients and 800 KiB it served about 30 requests a second, of the 180 that it can.
With objects of just over 1 MiB, puts fell to about 2 a second of 55. Up to 29% of the failures were `ServiceUnavailable`, and not `SlowDown`.

## Cause

- A get was read from the disk before its memory was charged, and dropped if there was none.
- Admission control counted requests and not bytes, so a disk's queue was full before anything was shed. Streamed windows were not counted at all.
- While a node shed load, it refused puts of two windows as long bodies, but not gets of that size.
- Puts that had been admitted piled up while they reserved their versions, and then joined the queue of commits together, to three times its limit.
- A disk whose writes waited over a second counted as stalled, however many it finished. It then refused votes too, and the refused calls came again.
- Behind a long queue of gets, a hard disk was given 16 long reads for each turn of 1.25 MiB of commits. Puts got a sixth of its time, and timed out.
- With the load on all three nodes, no node's own queue was long enough to shed. In simulation 92% of the requests then failed with `ServiceUnavailable`.

## Fix

- While memory is short, a get finds out its size and is charged before it reads (`port/src/clients/charge.rs`). [Now every get is](a-flood-of-downloads-overshoots.md).
- A request that moves a whole window counts as three. A get is taken to be as large as the last few. Puts and gets count as long from the same size on.
- A write of over 128 KiB is judged again just before its body is sent (`Node::admit_commit`). It gets `SlowDown` if the queue of commits is at its limit, or if it needs a disk that has just refused a call.
- A disk that gets through 16 MiB of large writes in a second has not stalled.
- While a commit waits, the elevator sends no more than a turn's bytes of first reads at once.

The same scene on real processes, on a machine with three times as much work as processors. The last column has `ServiceUnavailable`, and in brackets the connections that closed with no answer.

| Objects | | Served a second, of what it can | Puts | `SlowDown` | Other failures |
|---|---|---|---|---|---|
| 800 KiB | before the last three rules | 139 of 177 | 29 of 86 | 5,121 | 264 (24) |
| 800 KiB | three runs | 139, 119, 191 of 181 | 49, 38, 48 of 92 | 7,476, 7,264, 9,032 | 1 (317), 3 (222), 0 (0) |
| 1 MiB | before | 259 of 115 | 17 of 56 | 3,871 | 51 (3) |
| 1 MiB | three runs | 158, 149, 161 of 118 | 34 of 60 in each | 5,448, 4,182, 5,151 | 0 (40), 0 (132), 0 (59) |

Those connections [had been evicted for their memory](evicted-without-an-answer.md).

`hard-disks` shows it in simulated time: `--nodes 3 --disks 1 --size 800KiB --mix 50,0,50 --objects 1200 --popularity uniform --no-scrub --phase 30x5 --phase 240x8 --phase 240x17`.
Before, 958 were served in the last phase, 9 refused and 11,327 failed. Now, with `--write-cache on`, 2,658 are served, 9,824 refused and one fails. At just over 1 MiB, 50 of 8,115 fail.
A commit that times out gets `ServiceUnavailable`, because it may yet take effect.

## What did not work

Judging a put again when its body has come, and before it reserves its version, changed nothing in simulation. Nor did the rule for stalls help by itself.

That rule at first covered small writes too. The long audit's `a_crowd_is_turned_away` (small puts, disks slowed a hundredfold) then failed 4 runs of 6, so it was narrowed.
Without the rule it failed 2 of 7 on the same busy machine: none of the last 1,000 puts was acknowledged. That was [a bug of its own](shedding-lapses-between-batches.md).

## Test

In `crates/cluster/src/tests/admission.rs`: `a_large_put_that_was_let_in_earlier_does_not_overfill_a_queue_that_sheds`, `large_puts_that_waited_for_their_versions_do_not_overfill_a_queue_that_sheds`,
`a_large_put_that_needs_a_disk_whose_queue_is_full_is_refused_before_it_is_sent`, `fewer_slow_gets_are_an_overload_if_each_reads_a_window`, `fewer_slow_writes_are_an_overload_if_each_carries_a_window`,
and the put of two windows in `an_overloaded_node_begins_few_long_bodies_and_all_of_them_again_afterwards`. Elsewhere: `an_answer_for_which_there_is_no_room_is_not_made`,
`a_disk_with_a_long_queue_has_stalled_only_if_it_gets_through_little_of_it` and `few_long_reads_go_at_once_while_a_commit_waits`.

## Cost

While memory for bodies is short, each get makes one more round of calls. A node whose disks are too slow may shed once 86 large requests are waiting, where it took 257.
A large put may be refused after its client has sent the body, and in a stall that fills two of its disks' queues it is refused and not delayed. An overloaded hard disk serves fewer large gets, and more puts.

Attacked: only the first two rules, by reading the changes of their tests.
