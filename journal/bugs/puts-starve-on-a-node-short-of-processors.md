# Overloaded and short of processors, a node serves gets and almost no large puts

Kind: hang or crash. Status: fixed. Found by: the independent check of the promises.

## How it showed

Three nodes with one hard disk each. Through one of them, 1,200 clients asked for four times what it can serve, half gets and half puts of 800 KiB. On a busy machine gets kept their rate,
and puts fell to 4 to 7 a second of about 80. Most of those that were let in timed out with `ServiceUnavailable`. No answer was wrong.

It shows at will if that node is pinned with `taskset` to one core, beside two endless loops.

## Cause

One task drives each connection to a peer. With nothing to read, it sent 256 KiB and went to the back of the scheduler's queue, though it would read for as long as bytes kept coming.
In an overload that queue has hundreds of clients' tasks, and on half a core a turn is long in coming. All puts leave through those few connections, and gets do not.

So a hundred commits or more waited in the node's own memory, while the disks' queues and the sockets were nearly empty. Admission control never shortens the queue of commits below a hundred such puts,
and they could not all be sent within their ten seconds.

We had first blamed admission control, since a long queue of commits keeps out only writes. Refusing gets too served no more puts, and fewer gets.

## Fix

A connection goes on sending for up to 4 MiB in one turn, and looks for bytes to read after each 256 KiB (`net/src/link.rs`). Admission control is unchanged.

The scene on a pinned node, one run in each row, on a machine with over three times as much work as processors. The rates are for each second, and in brackets is what the node served before the flood.

| Loops beside it | Cores that it got | | Gets | Puts | `ServiceUnavailable` |
|--:|--:|---|--:|--:|--:|
| 2 | 0.46 | before | 63 (84) | 0 (87) | 265 |
| 2 | 0.53 | before | 114 (94) | 3 (85) | 254 |
| 2 | 0.48 | refusing gets too | 11 (85) | 0 (87) | 282 |
| 2 | 0.48 | **4 MiB a turn**, first draft | 43 (90) | 61 (87) | 0 |
| 2 | 0.54 | **4 MiB a turn** | 57 (89) | 59 (90) | 0 |
| 3 | 0.44 | before | 36 (89) | 0 (81) | 432 |
| 3 | 0.44 | **4 MiB a turn** | 38 (84) | 39 (80) | 49 |
| 4 | 0.36 | before | 18 (74) | 0 (72) | 307 |
| 4 | 0.37 | **4 MiB a turn** | 46 (72) | 29 (77) | 4 |

## Bodies that are read in vain

On less than half a core such a node still served only about half of what it did before the flood. With three loops it was 47%, and the scene asks for 50%.
We suppose that the rest goes to the bodies of puts that are read and [then refused](overload-with-large-objects.md#cost), a thousand in that run.

A model shows that this is enough to cause it: `a_node_short_of_processors_spends_them_on_puts_that_it_goes_on_to_serve`, in `crates/cluster/src/tests/admission.rs`. It runs the real admission control in simulated time,
and one processor takes in each body and sends each commit. A put that is still being taken in is in no queue, so far more are let in than the queue of commits then has room for.
With 24 clients 960 puts are served. With 1,200 only 260 are, and 1,014 are refused after their bodies. The costs are chosen and not measured: over ten settings, the flood got 2 to 70% of the usual rate.

While the queue of commits has a limit, a large put now counts against new writes from its start (`policy/admission/promises.rs`). It counts for five or six seconds at most, and never toward the finding of an overload. So slow clients cannot begin any shedding, or keep it going while few commits wait.
The model then serves 670 of 960. A first try counted such puts only while the queue itself was congested. The limit then lapsed whenever most of them were being taken in, the whole crowd came in, and commits timed out.

On real processes, one run of each build side by side, on a machine with three times as much work as processors. The pinned node of the table above was not run again.

| Objects | Served a second, before | After |
|---|--:|--:|
| 800 KiB | 90 of 175 | 137 of 169 |
| 1 MiB | 53 of 41 | 74 of 46 |

## Test

The simulator has no connections and no shortage of processors, so the tests in `crates/net/src/link.rs` join two ends in memory and hand out the turns themselves.
In `a_node_whose_turns_are_rare_sends_its_puts_before_they_time_out`, 12 puts of 100 arrived before the fix.
`a_long_backlog_leaves_the_thread_to_others_and_asks_for_it_back` and `what_has_arrived_waits_for_one_step_of_a_long_backlog` guard the other side.

## Cost

A node that is short of processors serves fewer gets, as puts now take their share. In an overload and for up to 10 s after it, clients that take seconds to send 1 MiB leave less room for other writes. A large put takes one more lock twice. A connection with a backlog may keep its thread for 4 MiB, which is a few milliseconds.
In two runs each of the `throughput` example, on the busy machine, no rate or latency differed by more than the runs did among themselves.

Attacked: by reading only, and it held. A turn that ends with bytes unsent either wakes its task, waits on the socket, or returns to a caller that calls again at once.
