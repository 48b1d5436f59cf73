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

Found by a tester who attacked the fix, and not mended. With the files of two disks deleted, both still serve but are given up, and no move starts while another member is gone (`can_start`).
The partitions that they share stay where they are, though `status` says to wait. `declare-lost` ends that, and must be given while their nodes still run. It has no test yet.
