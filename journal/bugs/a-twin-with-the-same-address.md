# A second machine with a node's file acts as that node, and its healthy disk is recorded as lost

Kind: lost data. Status: partly fixed. Found by: the review of commit 13e223f.

## How it showed

A copy of a node's file was started elsewhere, with `listen.advertise` unchanged and a blank drive. Both processes ran as that node.

## Cause

A node looked for a running namesake only if its own address had changed.

## Fix

Before it touches a disk, a node that advertises an address other than the one it listens on calls that address. If another process answers, it stops. If none does, it must prove itself as a node that has moved.

Two machines that have the same IP address each rightly find that they hold it. Only the reports can tell, so each now names its process. A process that has started records no disk as lost
or rolled back until its reports have gone undisturbed for 4 s (`upkeep/twin.rs`). If instead it finds a report of another process that has seen it, and that serves more disks, it stops. A
restored registry cannot pass for that, as its reports cannot name the new process. If neither serves more, both wait and say why.

Reports cannot show an original that is cut off from the registry, nor a copy whose disks are as current as the last report. Staged, the first had its healthy disk recorded as lost, and in the second
both processes ran on. So a process also asks up to three peers which process they reach under its node's name (`Question::WhoIs`). It asks before it opens a disk, unless all were stopped cleanly, and
whenever it finds the report of a running twin. It stops if they reach another that serves disks, and no fewer than it does.

A copy with an old disk reports it as old at once, lest a crash hide that. The original takes this for a sign that it was turned back, and reopens its disks as after a crash.

A copy that starts while the original is down passes for a restart, and serves. When the original came back, it was the one to stop, even if the peers reached only it. Now each report says whether
any call has ever come to its process. If each of the node's partitions has two other members that are up and unmarked, a newcomer that has all the node's disks does not give way to a process that has had none.
That process stops instead, once its peers reach the newcomer and those members answer a probe. It makes the same check when it starts, or an init system could restart it so often that the original never found itself alone.
The original's disks are then recorded as rolled back, since the copy has opened them, and catch up.

From feature level 3, a disk that was recorded as blank is taken back when it returns to its node, if it still has seats and none is moving (`Map::may_readmit`).
That is the way in which a lost disk already came back to a partition in doubt: it counts as rolled back and older than every floor, so what it lacks proves nothing, and it catches up.
A draining disk is left out, since taking a disk back ends its drain. The cost is one audit of its index. The test is `a_disk_that_a_blank_clone_had_recorded_as_lost_is_taken_back`.

## What is left

An original that is down, or that nobody can reach, cannot be told from a node that has restarted, and the copy takes its place. If calls have come to the copy, it is the node now and has the newer data,
so the original stops and says why. Three things still go wrong. None has cost a write or a right answer when staged.

- A disk that the copy lacks is recorded as lost. Wherever other disks can take its partitions, the rebuild begins at once. It then hands over when it is back, and must be replaced. No rule can tell this from a drive that was swapped while the node was down.
  The test is `known_issue_a_blank_clone_has_the_disk_of_a_node_that_is_down_recorded_as_lost`.
- If no call has come to the copy, but some partition lacks two other sound members, the original still stops. The copy may have one of only two copies of a write, since it coordinates too.
  The test is `known_issue_a_node_gives_way_to_a_clone_that_came_first_while_a_partner_is_behind`.
- The rule cannot tell which machine is the original. An old copy that takes the address replaces a node that no peer has called since it started, and catches up from the two other members.
  The test is `known_issue_an_old_clone_that_takes_the_address_replaces_a_node_that_has_had_no_call`.

A copy with an old disk leaves a report that calls the disk old. If the original starts before it has replaced that report, its disk is needlessly recorded as rolled back.
The test is `known_issue_the_last_report_of_an_old_clone_has_a_current_disk_recorded_as_rolled_back`.

## Attempts

A cure for each of the four was built, run against `misplaced_disks.rs`, and taken back. Each case looks, to the process that must decide, like another in which its present answer is right.

| Case | Cure | What it broke |
|---|---|---|
| A blank copy | Record no loss for a blank drive that may not be formatted | A drive that really was swapped is not recorded as lost either, until an operator acts: `only_a_start_that_misses_a_disk_waits_to_see_whether_it_has_a_twin`. |
| The copy came first, and a partner is behind | A process that has had no call gives way whatever its partners' state | It then also gives way to an old copy while it has one of the two copies of a write: `nor_does_an_old_one_while_the_node_has_one_of_the_two_copies_of_a_write`. |
| An old copy takes the address | No process gives way for having had no call | A copy that came first keeps the original out: `a_node_takes_its_place_back_from_a_clone_that_no_peer_has_reached`. In both, the process at the address has the older disk. |
| An old copy's last report | Report the true flush count, and keep "this disk is old" in the `state_dir` alone | An old disk that has since raised its count passes for current if the folder is restored, on 24 seeds of 24: `a_disk_that_only_the_last_report_calls_old_is_recorded_as_rolled_back`. |

The last could be cured by writing "old" on the disk itself, in the batch that first raises its count. That was not built. It changes how roll-backs are found, and saves only one needless catching up.

## Test

`a_clone_that_advertises_the_address_of_its_original_loses_no_disk` on real processes. In `misplaced_disks.rs`, `a_clone_with_the_same_ip_address_has_no_healthy_disk_recorded_as_lost` and the scenes after it.
For a copy that came first: `a_node_does_not_give_way_to_a_clone_that_started_while_it_was_down`, `a_node_takes_its_place_back_from_a_clone_that_no_peer_has_reached`, and those after it, in which the copy takes the address.
That the peers stop a copy has been tested in the simulator only, as it takes two machines with one IP address. That they stop no honest restart is tested on real processes too.

The wait was first the simulator's 1.5 s of silence. One scene in `erasing.rs` holds a call to the registry while two losses are recorded, and the call then timed out, so the scene missed its danger.
The wait is therefore a setting: 0.75 s in scripts, four reporting periods in those about clones as in production, and either in random runs.

With that timing a scene in `remains.rs` stuck on 2 seeds of 24. Two wiped disks rejoined 60 ms apart, and the controller reseated their partition in between, which left a lost disk in a seat.
It now holds its plan back for half a period more when one replacement has opened and another is about to.

Attacked: the rule that takes a place back went by the map, which takes seconds to hear of a death. So after a power cut an old copy stopped a node that had the only running disk of a partition, on 24 seeds of 24.
Now the other members must answer (`an_old_clone_does_not_stop_a_node_whose_partners_are_up_only_in_the_map`). The old copy also ran on where it could replace nothing, and now stops as it did before.
Without the check for calls, `one_call_keeps_a_node_that_is_starting_from_giving_way_to_an_old_clone` fails, and so does `an_old_clone_that_has_taken_the_address_does_not_stop_a_node_that_has_had_calls`.

## Cost

Behind address translation that does not lead back to the node, each start takes 4 s more, and one with a missing or old disk waits until that is given up.

A node that starts with a blank, damaged or old disk records that up to 4 s later, and is ready that much later. Its other disks serve meanwhile. A report is about 11 bytes longer. Its last byte was added later, and is taken for zero where it is missing. The answer to `WhoIs` gained a field too.

A start after a crash makes one more round trip, by way of a peer. It waits for that up to 0.2 s; a copy whose peers are slower is stopped only once it has met the original's reports. There is one more question between nodes.

Second reading: the probe of the partners held, by reading only. It only makes a node give way less often.
