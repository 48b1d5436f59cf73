# After a crash of all, rounds left out peers that had opened, and a test could fail by chance

Kind: checks. Status: fixed. Found by: not recorded.

## How it showed

`that_holds_too_if_nodes_start_so_slowly_that_rounds_begin_without_them` allows a recovery 6,144 bytes of changes to the map. On 100 seeds it took 5,285 to 6,280, and two were over.
The test plays eight, so about one change to the timing in seven would have failed it.

## Cause

A round first probes its peers, and one that is down holds that up until it times out. Those that opened meanwhile still counted as absent. The round passed over their partitions,
named each of them in its record, and needed a second round.

## Fix

When all probes have ended, the peers that have opened a disk since they were asked are asked once more (`probe_all`, in `upkeep/reach.rs`).

One seed of 500 still took over 6,800 bytes. There the controller's node was the last to start, and the others waited in vain for it to relay their changes. Each then appended after the head that it had read
before the wait, which could not win. That passed for contention, so the node paused, and waited for the same controller again. Its disks opened up to half a second late, and every round meanwhile
named their partitions as passed over. Now a node decides its changes again if the log has grown while it waited (`append`, in `follower/propose.rs`).

A record still names each partition that it passes over for a disk that is opening. So disks that are slow to open for other reasons cost about two bytes for each of their seats in each round of a partner.

## Test

That test, unchanged. The same 100 seeds now take 1,999 to 4,166 bytes. `a_round_hears_the_peers_that_open_while_it_waits_for_one_that_is_down` fails without the fix.

With the second fix, 1,000 seeds take 1,798 to 3,301 bytes, and the one that failed takes 2,934. `a_node_that_has_waited_for_the_controller_in_vain_appends_to_the_log_as_it_is_by_then` fails without it.

Attacked: without the second probe, the test of it takes 5,751 bytes and fails. A peer is probed again at most once, so one that keeps restarting cannot hold a round up.

## Cost

One more probe of each such peer. If it has died again by then, the round waits for one more timeout. The second fix was not tried on more than 30 nodes.

Second reading: deciding again held, by reading only. It does what a lost swap did, without the swap.
