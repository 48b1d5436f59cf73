# A node takes a disk that it has not written to for one with room

Kind: errors. Status: open. Found by: a third reading of changed tests.

**How it showed.** In a test: one member is full, the only other disk is full too, and the node has not written to that one. It takes the put, and leaves the member behind where nothing can relieve it.

**Cause.** `has_room_elsewhere` counts the disks that have said that they are nearly full, and they say so only in answers to this node's writes.

**Fix.** None was built. To ask every other disk would cost a call to each for one put. To count an unheard disk as full would refuse puts after each restart in a cluster with room.
A node that writes to many keys soon hears from most disks. The disks' reports could tell it sooner.

**Test.** `known_issue_a_node_takes_a_full_disk_that_it_has_not_written_to_for_one_with_room`.

**A lead that did not repeat.** Five real disks that were filled until 507 had once not become whole after a power cut. In four more runs they did, within a second or two. So they do in `five_disks_that_puts_have_filled_become_whole_after_a_power_cut`.
