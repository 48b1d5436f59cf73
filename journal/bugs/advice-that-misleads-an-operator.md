# During a restore the next step is not named, or the advice gives up healthy disks

Kind: hang or crash. Status: fixed. Found by: a tester who followed the runbooks.

All of these showed while [following the runbooks](../following-the-runbooks.md).

| How it showed | Fix |
|---|---|
| With etcd lost and new addresses, `rebuild-registry` said of running nodes "start it, or say that it is gone for good". `--without` then declared their disks lost, and nothing was served. | The error names both lists. `--without` is refused for a node that answers at its address in `cluster.json`, and the question before it says that disks are lost. With `--config` there is no such check. |
| With etcd down it said the same of a healthy node. | It says that the registry cannot be reached. |
| At new addresses every node waited for `give-up`, and `status` said only "is not serving" and "does not answer". | It says why the node that is asked has not joined, and names `give-up` for a silent node that holds data. |
| `status` named neither `accept-survivors` nor `rebuild-registry`, and advised founding the cluster. | It names them. |
| An `accept-survivors` that came too early said "Accepted what survived". | It says that nothing was accepted. |
| Images that were put over drives from a false start erased what clients had written since, which the guide called harmless. | The guide says how to keep both. |
| After a move, the next `cairn setup` put the old addresses back into `cluster.json`. | The guide names every place to change. |
| `replace` was refused for a drive that still hung, also after the `declare-lost` that it advised. | The guide has the node restarted. |

## Test

`status_names_each_step_of_a_restore_at_new_addresses` and `a_rebuild_takes_no_running_node_for_gone`, in `crates/cairn/tests/operation/recovery.rs`. The last three rows changed only the guide, and were followed by hand.

## Cost

`rebuild-registry` waits up to 3 s for each machine in `--without` that is off, and 20 s for one that hangs. A node that is to be left out must be stopped first.

Attacked: the refusal went by whether `status` answered. So it let through a running node that was opening its disks or had no map, and it refused for ever a dead node whose address had gone to its successor.
Now any answer counts, unless `cluster.json` has a node that stays at the same address: `a_rebuild_takes_no_node_for_gone_that_is_running_but_has_no_map_yet`, `a_rebuild_leaves_out_a_dead_node_whose_address_another_has_taken`.

Each rule of `rebuild-registry` was later left out in turn, and a test failed each time: the refusal, its two repairs, the error for an unreachable registry, the wait for all of `cluster.json`, declaring the disks in `--without` lost, and sparing those that are in `--with` too.
