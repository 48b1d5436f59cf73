# A repair whose read was lost waits ten times the quorum timeout, and the disk's other repairs wait behind it

Kind: hang or crash. Status: fixed. Found by: a test in the simulator.

## How it showed

Once rot in a last commit damaged only its object, `rot_in_the_last_commits_of_two_disks_during_a_power_cut_is_noticed` ended stuck: the repair's read was lost in a cut, and waited 200 s.

## Cause

A background read has a long time limit, since a busy disk serves it late and sending it again would double the work. A lost call looked the same as a slow one.

## Fix

After each quorum timeout the caller asks whether the disk is still at work on that key (`Op::IsOpening`). If it is not, the call fails one timeout later, and is made again.

## Test

`a_repair_sends_a_lost_read_again_soon_and_waits_for_a_slow_one` (`cluster`), and the test above, unchanged.

## Cost

A new kind of message, sent only while a background read has taken more than a quorum timeout.

Attacked: only read. Nothing was found.
