# Puts fail while a nearly full disk is away, though the other two have room

Kind: hang or crash. Status: fixed. Found by: a benchmark of twelve well filled disks.

**How it showed.** 3,152 requests failed after one node died, with disks 86% full.

**Cause.** Puts went on without a disk that was over 96% full only if both others had an eighth free. No disk has that at the planned fill, and none was empty enough to relieve the full one.

**Fix and cost.** [The others need only not be nearly full](../room-at-85-percent.md#a-nearly-full-disk-that-is-away), and relief goes to any disk that stays 3 points below.

A tester of this fix found that one refused long put brought the outage back in a cluster of three nodes. Now only the last put counts: `puts_go_on_without_a_nearly_full_disk_though_it_once_refused_a_long_one`.

**Tests.** `puts_go_on_while_a_nearly_full_disk_is_away_and_the_others_are_well_filled`, the scene after it, and `a_nearly_full_disk_is_relieved_though_no_other_is_within_the_planned_fill`.
