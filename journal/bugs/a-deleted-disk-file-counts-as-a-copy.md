# A disk file that is deleted under a running node goes on counting as a copy

Kind: wrong report. Status: open. Found by: a tester of the operator's tools.

**How it showed.** The file of each of three nodes was deleted in turn, each after `cairn admin wait` had said that the cluster was whole. It went on saying so.
A clean restart then left none of 250 objects.

**Cause.** Whether a disk's path still leads to it was asked when it opened, and never while it served.

**Test.** `known_issue_a_disk_file_that_is_deleted_under_its_node_counts_as_a_copy`.
