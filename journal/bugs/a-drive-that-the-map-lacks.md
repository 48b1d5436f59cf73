# Old values are served while a drive that was added after the backup fails or is unplugged

Kind: wrong answer. Status: fixed. Found by: not recorded.

## How it showed

In a staged scene. A node gets a second drive, which takes a seat and flushes a put. The registry and the other disks are restored to before that, and the new drive fails. The value before the put is served.

Reading then found two more ways, both also in the roll call after `rebuild-registry`. The drive is unplugged. Or it has replaced a disk that the restored map still has as declared lost.

## Cause

A node that waits for a restarted registry accounted only for the disks in the map. The roll call looked at failing drives too, but was never told of a path that did not open, and took any declaration of a loss at a path for the last word on it.

## Fix

One rule for both: a node does not agree or answer while any drive in its configuration is unread. Only a `declare-lost` during that wait excuses the path. `status` names the drive and the way out.

## Test

In `crates/sim/tests/cluster/`: `a_restored_cluster_does_not_serve_without_a_disk_that_was_added_after_the_backup`, `nor_without_one_that_has_since_replaced_a_lost_disk` and `so_it_is_if_the_saved_maps_have_a_lost_disk_at_its_path`.
On real processes: `a_configured_drive_that_is_missing_is_waited_for_though_the_map_lacks_it`.

## Cost

A dead or missing drive that is left in a node's configuration now holds up the cluster after a power cut that takes the registry too, until `trust-registry`. It holds up a rebuild until the node is restarted without it.
So take such drives out of the configuration.

Second reading: it held, by reading only. The former known issue has the same scene and the same check.
