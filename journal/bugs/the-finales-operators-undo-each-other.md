# The finale's two operators undo each other's work

Kind: the simulator's. Status: fixed. Found by: `lifecycle` seed 482178134901151, at commit 5e000a08: "disk 3 has damage".

**The run.** A part was beyond repair, and a fast clock had dated its upload six minutes ahead. To end the upload, the finale set the clocks a day ahead.
The nodes rightly warned of that, and the operator who looks after the time put the clocks right again. That went on until the run's patience ended.

**Fix.** For an upload that is dated ahead, that operator accepts the later time. No check has changed.

**Test.** Only the seed, which was replayed with and without the fix.
