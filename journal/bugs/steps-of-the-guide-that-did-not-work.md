# Four steps of the guide do not work as written

Kind: hang or crash. Status: fixed. Found by: a tester who followed the runbooks (three steps), and the tests on real processes (the fourth).

The first three showed while [following the runbooks](../following-the-runbooks.md). The last made the tests of `faults/restored.rs` fail now and then.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With etcd and all folders lost soon after another rebuild, `rebuild-registry` left every disk closed. | The disks' copies of the map were from before that rebuild, so the new one did not lead past it. | A disk gets a new copy as soon as a rebuild is ratified. With restored folders the command must still be repeated, as the guide now says. | `one_rebuild_from_the_disks_is_enough_just_after_other_rebuilds` |
| After a power cut, the `declare-lost` that `status` advised was refused. | It gave a path, which will not do for a disk that the map has as up. | It gives the number. | `a_disk_that_fails_or_is_foreign_is_waited_for_as_an_absent_node_is` |
| `wait` failed at once after the nodes were started. | No node answered yet. | It tries for a minute. | `wait_waits_for_nodes_that_are_still_starting` |
| `rebuild-registry` said that a node which had just started does not answer. | Calls to a peer that was down fail at once until it has been redialed. | It is asked again a second later. | `a_rebuild_asks_again_when_a_call_to_a_node_that_is_starting_fails` |

## Cost

One more copy of the map on each disk after a rebuild. With every node stopped, `wait` takes a minute to fail.
