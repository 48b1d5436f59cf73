# One full disk refuses puts while the cluster is 85% full

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** Twelve small disks at a mean of 85% gave 507 with no fault. A few long objects can take one of them to 98%.

**Cause.** `is_enough` (`cluster/src/coordinator/room.rs`) leaves a full member behind only if both others have an eighth free. [What was done about room](../room-at-85-percent.md#what-is-left) left that rule.

**Fix.** None was tried.

**Test.** `known_issue_one_full_disk_refuses_puts_at_a_mean_of_85_percent`. It holds back the move that would relieve the disk, so a quicker relief alone does not pass it.
