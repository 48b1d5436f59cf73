# `accept-survivors` is refused for as long as `replace` keeps being tried on a damaged disk

Kind: hang or crash. Status: fixed. Found by: the simulator's random runs.

**How it showed.** `cluster` seed 139269452269933. A disk took 8.6 s to turn out damaged beyond repair, and `accept-survivors` waits 5 s. The operator gave that command and `replace` in turns, and neither ever worked.

**Cause.** The command asks for a new attempt at each disk that may hold something, which includes one that `replace` is having examined. That request outlived the finding that the disk holds nothing, so the command never found it at rest.

**Fix.** The request is dropped when the attempt finds no disk on the device.

**Test.** `so_it_is_if_the_operator_keeps_trying_to_replace_it`, in `crates/sim/tests/cluster/accepting.rs`. It fails on all 24 seeds without the fix. The first seed had already come to take another course.

**Cost.** None.
