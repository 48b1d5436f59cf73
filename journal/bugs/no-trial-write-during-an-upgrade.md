# `safe-to-stop` makes no trial write during an upgrade

Kind: errors. Status: fixed. Found by: a tester of healing and of the operator's tools.

**How it showed.** At feature level 2, a node was safe to stop beside a hung drive, and 12 of 12 puts then got 503.

**Cause.** [The trial](safe-to-stop-beside-a-hung-drive.md) waited for level 3, which comes only after the rolling restart.

**Fix.** Each node whose report says that it knows level 3 is asked for the trial, whatever level is active. The trial raises the disk's stamp, as 0.2.0 does too, so the node can still go back.

A node of 0.2.0 has no such call, and one that `cluster.max_level` holds back stands in for one. Their drives are only read, as in 0.2.0. The tester's script holds all nodes back in that way, so its result is the same.

**Where else it was sought.** No other check of `safe-to-stop` depends on the level.

**Test.** `a_hung_drive_lets_no_other_node_stop_before_the_level_is_raised_either`.

**Cost.** One read of the nodes' reports for each question.
