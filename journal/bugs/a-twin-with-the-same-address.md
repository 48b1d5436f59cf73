# A second machine with a node's file acts as that node, and its healthy disk is recorded as lost

Kind: lost data. Status: partly fixed.

## How it showed

A copy of a node's file was started elsewhere, with `listen.advertise` unchanged and a blank drive. Both processes ran as that node.

## Cause

A node looked for a running namesake only if its own address had changed.

## Fix

Before it touches a disk, a node that advertises an address other than the one it listens on calls that address. If another process answers, it stops. If none does, it must prove itself as a node that has moved.

**Still open:** two machines that both have the same IP address, and both reach the registry. Each rightly finds that it holds its address. Only the reports could tell, if each process put an id of its own in them, and every start waited to see whether another's still arrive. That was not built.

## Test

`a_clone_that_advertises_the_address_of_its_original_loses_no_disk` failed before. `known_issue_a_clone_with_the_same_ip_address_has_a_healthy_disk_recorded_as_lost` shows the rest.

## Cost

Behind address translation that does not lead back to the node, each start takes 4 s more, and one with a missing or old disk waits until that is given up.
