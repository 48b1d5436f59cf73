# A test of the cluster's secret races with settling

Kind: the checks. Status: fixed. Found by: a run of CI on a loaded machine.

`the_clusters_secret_is_changed_without_a_failed_request` restarts a node with the old secret, and demanded that a get through it fails. Once it gave the right value.
Since [a lone disk serves after a clean restart](a-survivor-that-is-alone.md), that depends on whether the key had settled before the stop. The node had reached no peer, as its log shows.

The test now overwrites the key once the node is shut out, so the only right answer is an error. It also demands that a put through that node fails.
A tester of the last fixes checked this on real processes: the old form gave 200 in three runs of three with a pause before the stop, and the new one is as strict.
