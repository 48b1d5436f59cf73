# A rebuild waits in silence if the only disks that could take it are draining

Kind: hang or crash. Status: open. Found by: the simulator's random runs.

**How it showed.** `cluster` seed 118358124827793, with four nodes of one disk each. Two partitions stayed at two copies, and `status` said only that they were to be rebuilt. No answer was wrong.

**Cause.** One disk had been drained. The old image of another, which had been drained earlier, was then taken back in place of its successor, and still counted as draining. That left two disks that may be given seats, and both had one already.

**Attempts.** None. `Readmit` could end the drain, but nodes that replay an earlier release's log must still reach the same map. `status` should name the draining disks in any case.

**Test.** `known_issue_a_rebuild_waits_in_silence_if_the_only_disks_that_could_take_it_are_draining`, in `crates/sim/tests/cluster/seeds.rs`. It replays the seed, and should become a scene.
