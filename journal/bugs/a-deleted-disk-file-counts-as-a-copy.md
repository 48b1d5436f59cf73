# A disk file that is deleted under a running node goes on counting as a copy

Kind: wrong report. Status: fixed. Found by: a tester of the operator's tools.

**How it showed.** The file of each of three nodes was deleted in turn, each after `cairn admin wait` had said that the cluster was whole. It went on saying so.
A clean restart then left none of 250 objects.

**Cause.** Whether a disk's path still leads to it was asked when it opened, and never while it served.

**Fix.** The watchdog asks at each check, every 4 s. A disk that has left its path is reported as one that cannot do its work, like a drive that hangs. So the cluster is not whole, `status`
says why, and after `cluster.rebuild_after` its partitions are rebuilt elsewhere, unless most nodes have such a fault. It stays open, since it may have the last copy, and counts again if it is put back.

**Tests.** `a_disk_file_that_is_deleted_under_its_node_is_rebuilt_elsewhere_and_can_be_replaced` and `disks_that_all_leave_their_paths_are_a_trouble_and_serve_until_they_are_put_back`.

**Cost.** Two `stat` calls for each disk every 4 s. A drive whose path changes under a running node counts as silent. Until its seats have moved, such a disk still takes writes, which are then
as safe as with a disk that is destroyed just after them.

## Two at once

**How it showed.** A tester deleted the files of two disks. Both still served and were given up, and the partitions that they shared were never rebuilt, though `status` said to wait. One such disk beside a dead one did the same.

**Cause.** No move started while a member that would stay was given up (`can_start`).

**Fix.** A member that is given up and still answers may stay while another is replaced, and one that does not answer is replaced first. A report says the same of a drive that hangs, so the controller asks the node.

**Tests.** `disks_that_leave_their_paths_at_once_are_rebuilt` and `a_disk_that_has_left_its_path_helps_to_rebuild_a_dead_one`, in `crates/sim/tests/cluster/displaced_disks.rs`. `no_move_begins_beside_a_disk_that_hangs` guards the other side.

**Cost.** One call a second for each such disk, while it shares a partition with another that is gone. No format or message has changed.

## A failure to look counted as gone

Any error of `stat`, such as a lack of memory or of permission, had a healthy disk given up. Now only an error that says that the path leads nowhere does, or a file with no name left.
The test is `a_file_has_not_left_its_path_just_because_that_cannot_be_looked_at`. The cost is that a file which is renamed while its path cannot be looked at is missed only once it can.
