# Each short outage of etcd starts `rebuild_after` anew

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** With etcd out for 2 s in every 16, and `rebuild_after` at 20 s, a dead node was still only silent after 130 s.

**Cause.** One failed renewal ended the controller's term, and only the controller counted silence.

**Fix.** [Every node counts it](../silence-outlasts-controllers.md), and a new controller goes on from its own count. A renewal that fails ends no term until two leases have passed.

**Where else.** The controller's other timers delay only a plan by half a report, or a further try to relieve a full disk, which a new term hastens. A node's own count begins anew when its process does.

**Test.** `short_outages_of_the_registry_do_not_put_off_a_rebuild`, `outages_that_come_more_often_than_a_disk_falls_silent_do_not_put_it_off_either` and `a_dead_node_is_given_up_on_time_though_no_controller_lasts_that_long`.

**Cost.** Each node makes a pass over the map's disks about once a second, if the map has changed.
