# Partitions stay at one copy while others get their third

Kind: errors. Status: partly fixed. Found by: a tester of the fixes of full disks.

**How it showed.** Two of six nodes at 86% were declared lost. Some 32 partitions had one copy, and there was room for about 50. Yet 19 stayed at one copy in one run, and 9 in another.

**Cause.** The planner gave a survivor both of its new members before it turned to the next partition.

**Fix.** If a survivor finds no room, the plan is made again, and gives each survivor one member. Moves add the third as far as room is left. A cluster with room plans as before.

**Test.** `every_partition_gets_a_second_copy_before_any_gets_a_third`, in `crates/map/tests/placement/short_of_room.rs`. Without the fix, 5 partitions stay at one copy.

**Cost.** Such a plan places the seats of lost disks twice. That was not timed.

## What is left

**The tester's script still shows the bug:** in one run with the fix, 9 partitions stayed at one copy. By the counts in `status`, each had been given a second member, which found no room to copy.
The plans that follow [underrate what is stored](a-rebuild-underrates-what-is-stored.md), and give out third copies that take that room first. The expected failure is `known_issue_seats_that_are_still_empty_let_a_rebuild_overfill_disks`.
