# After a crash of all, rounds left out peers that had opened, and a test could fail by chance

Kind: checks. Status: partly fixed.

## How it showed

`that_holds_too_if_nodes_start_so_slowly_that_rounds_begin_without_them` allows a recovery 6,144 bytes of changes to the map. On 100 seeds it took 5,285 to 6,280, and two were over.
The test plays eight, so about one change to the timing in seven would have failed it.

## Cause

A round first probes its peers, and one that is down holds that up until it times out. Those that opened meanwhile still counted as absent. The round passed over their partitions,
named each of them in its record, and needed a second round.

## Fix

When all probes have ended, the peers that have opened a disk since they were asked are asked once more (`probe_all`, in `upkeep/reach.rs`).

## What is left

One seed of 500 still took 6,841 bytes, and the next highest 4,634. So about one change to the timing in sixty will still fail the test. That seed was not traced. In another high one, rounds recorded
their results while peers kept opening, and each such record names the partitions that it passed over. Holding those records back would save the bytes, but would delay votes after a crash of all.

## Test

That test, unchanged. The same 100 seeds now take 1,999 to 4,166 bytes. `a_round_hears_the_peers_that_open_while_it_waits_for_one_that_is_down` fails without the fix.

## Cost

One more probe of each such peer. If it has died again by then, the round waits for one more timeout.
