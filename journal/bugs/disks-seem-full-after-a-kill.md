# Disks seem full for some seconds after a node is killed

Kind: errors. Status: partly fixed. Found by: the review of commit fa590a3d.

**How it showed.** In one run on hard disks, disks at 77% showed 95% after a kill, and a whole cluster refused writes and a delete.

**Cause.** The room was really used. That cluster had four nodes and gave a node up after 6 s, so [the rebuild filled the other three](no-room-after-a-node-returns.md).
Four real nodes at 76%, with no load, read 94 to 95% within 25 s of a kill, and 81% after the node's return. With `rebuild_after` at ten minutes, no figure moved.
The first run's seed did not fail again, so that it had this cause is inferred from its like figures. A wrong guess was that shared chunks were counted in full.

**Fix and test.** Those of that bug. Such a rebuild cannot end, so it now stops at 90%.
