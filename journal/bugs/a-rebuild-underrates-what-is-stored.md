# A rebuild underrates what is stored, and fills disks beyond its limits

Kind: errors. Status: open. Found by: a tester of the fixes of full disks.

**How it showed.** On six small disks at 82%, a rebuild that could not end stopped at 90%, and went on to 95% a moment later. Then 49 of 59 puts got 507. Larger disks, whose moves outlast a report, stayed at 90%.
After two of six nodes at 86% were declared lost, the others reached 98%, and every put got 507.

**Cause,** by reading. `stored_bytes` divides the bytes in the last reports by the seats in the map. That gives too little after moves that ended since those reports, and while the new members of a survivor are still empty.
The planner then believes that the rebuild can end, or that more seats fit.

**Fix.** None was built. The estimate could leave out new members, and count the seats that a disk had when it reported. But it governs every plan and the check of a drain, and there was no time left to run the storms on such a change.

**Test.** In `crates/map/tests/placement/short_of_room.rs`: `known_issue_late_reports_lift_the_stop_of_a_rebuild` and `known_issue_seats_that_are_still_empty_let_a_rebuild_overfill_disks`.
They hand the planner the low estimate, so a fix in the controller will need a scene in their place.
