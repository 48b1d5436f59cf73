# One full disk refuses puts while the cluster is 85% full

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** Twelve small disks at a mean of 85% gave 507 with no fault. A few long objects can take one of them to 98%.

**Cause.** `is_enough` (`cluster/src/coordinator/room.rs`) left a full member behind only if both others had an eighth free, and one that was away only if both had 4%.

**Fix.** Any two members with room go on, while most disks on other nodes have not said that they are nearly full, as one of those can then take the seat.
A nearly full member counts only if it is not behind itself, or two could be left that cannot catch up. A cluster of three nodes, or one that is full all over, keeps the old rules.

**Test.** `one_full_disk_refuses_no_put_at_a_mean_of_85_percent`, and `with_a_fourth_node_puts_go_on_while_a_full_disk_is_away_until_another_is_full`.
The second had demanded this bug's two refusals. `a_full_member_is_not_left_behind_once_no_other_disk_has_room_for_its_seat` now demands them, with the fourth disk nearly full.

**Cost.** Until the seat has moved such puts have two copies, and [cannot be read with one more node away](too-full-to-catch-up.md). A put beside a full member goes through the map's disks once. It makes no more calls, and was not timed.
Five real disks were filled to the brim within seconds. In one run of two, the cluster was then not whole, nor 15 s after a power cut, though 200 gets and deletes all worked. In one run of the old build it stayed whole.
