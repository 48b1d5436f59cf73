# A second machine with a node's file acts as that node, and its healthy disk is recorded as lost

Kind: lost data. Status: fixed.

## How it showed

A copy of a node's file was started elsewhere, with `listen.advertise` unchanged and a blank drive. Both processes ran as that node.

## Cause

A node looked for a running namesake only if its own address had changed.

## Fix

Before it touches a disk, a node that advertises an address other than the one it listens on calls that address. If another process answers, it stops. If none does, it must prove itself as a node that has moved.

Two machines that have the same IP address each rightly find that they hold it. Only the reports can tell, so each now names its process. A process that has started records no disk as lost
or rolled back until its reports have gone undisturbed for 4 s (`upkeep/twin.rs`). If instead it finds a report of another process that has seen it, and that serves more disks, it stops. A
restored registry cannot pass for that, as its reports cannot name the new process. If neither serves more, both wait and say why.

What no report can show:

- An original that is down, or that cannot reach the registry for those 4 s. The copy then is that node with its drives replaced. The disk is recorded as lost, and hands over when it is back.
- A copy whose disks are as current as the last report looks like a restart, and opens them. The original then finds its own outdated, and records them as rolled back, which keeps their data.
  Preventing that would make every start wait.

A copy with an old disk reports it as old at once, lest a crash hide that. The original takes this for a sign that it was turned back, and reopens its disks as after a crash.

## Test

`a_clone_that_advertises_the_address_of_its_original_loses_no_disk` on real processes. In `misplaced_disks.rs`, `a_clone_with_the_same_ip_address_has_no_healthy_disk_recorded_as_lost` and the scenes after it.

The wait was first the simulator's 1.5 s of silence. One scene in `erasing.rs` holds a call to the registry while two losses are recorded, and the call then timed out, so the scene missed its danger.
The wait is therefore a setting: 0.75 s in scripts, four reporting periods in those about clones as in production, and either in random runs.

With that timing a scene in `remains.rs` stuck on 2 seeds of 24. Two wiped disks rejoined 60 ms apart, and the controller reseated their partition in between, which left a lost disk in a seat.
It now holds its plan back for half a period more when one replacement has opened and another is about to.

## Cost

Behind address translation that does not lead back to the node, each start takes 4 s more, and one with a missing or old disk waits until that is given up.

A node that starts with a blank, damaged or old disk records that up to 4 s later, and is ready that much later. Its other disks serve meanwhile. A report is about 10 bytes longer.
