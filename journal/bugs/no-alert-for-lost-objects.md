# No alert fires for objects that are damaged on every disk, or for a full etcd

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** `/health/whole` gave 503 in both cases, and no rule of `deploy/alerts.yml` was even pending.

**Cause.** The metrics had a judgement of their own, from the map alone. [An earlier fix](an-idle-dead-drive-passes-for-a-copy.md) made `cairn_troubles` count both, but that raises only a ticket, after six hours. `cairn_registry_up` ignored refused reports, and nothing counted damage or warnings.

**Fix.** `cairn_troubles` and the new `cairn_warnings` come from the function that `status` uses. `cairn_damaged_objects` pages if damage stays for 15 minutes, and `cairn_registry_up` is 0 while reports are refused, which pages after two.

**Where else it was sought.** `cairn_map_mismatch` had no rule, though the manual asked for one. It has one now.

**Test.** `an_object_that_is_damaged_on_every_disk_is_counted_until_it_is_put_again` and `no_node_is_safe_to_stop_while_the_registry_takes_no_reports`, in `crates/cairn/tests/operation/true_words.rs`; and `deploy/alerts.test.yml`.

**Cost.** None for requests. A repair of very many objects that takes over 15 minutes pages too.
