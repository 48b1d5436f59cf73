# `safe-to-stop` lets two of etcd's three members go

Kind: errors. Status: fixed. Found by: a tester of healing and of the operator's tools.

**How it showed.** Two machines that shared no partition, each with a member of etcd, were put in maintenance. Both were safe to stop. Once they had stopped, 24 of 24 puts and as many gets got 503.

**Cause.** [The check of etcd's quorum](safe-to-stop-ends-etcds-quorum.md) counted every member that still answered.

**Fix.** A member beside a node that is in maintenance or stopping counts as stopped.

**Where else it was sought.** The checks of disks and of the majority of nodes already counted such nodes as stopped.

**Test.** `the_member_of_etcd_beside_a_node_in_maintenance_counts_as_stopped`.

**Cost.** One more read of the registry for each question. Nothing records that the other node was asked about with `--etcd-stays`, so its member counts as stopped then too.
