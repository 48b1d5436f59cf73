# A drive that takes no writes hands nothing over, and its last copies are given up

Found by a tester of the core. **Fixed.**

**How it showed.** Two disks of a partition came back blank, and the third failed every write. After `declare-lost` and `accept-survivors`, 8 to 16 of 40 objects were gone, though `check-disk` read them all.
One bad sector did the same, if opening writes there first.

**Cause.** A hand-over needs an open store, and opening writes. So the drive counted as out of reach.

**Fix.** If a write or flush fails an attempt to open a disk, the same attempt opens it through the overlay of `check-disk`, which keeps writes in memory. It then hands over as a misplaced disk does, and `accept-survivors` waits for that and names it.
That happens if the disk is lost, or the cluster has had a doubt. A diverged disk hands nothing over, as before.

**Test.** `a_drive_that_takes_no_writes_hands_over_before_it_is_given_up`.

**Cost.** Such a drive is recovered twice in an attempt, until it has handed over. What its store writes meanwhile stays in memory. Each write to a drive takes one more reference count. None of this was measured.

## Writes that hang, and drives that do not open

The first fix missed three kinds of readable drive, as its own reading showed.

| The drive | Why it was passed over | Now |
|---|---|---|
| Its writes hang while it opens. | No write had failed, and the overlay would have waited for the hung one. | It is read through the overlay, which need not wait, and hands over. |
| Its writes hang while it serves. | A probe leaves out a disk that hangs. | `accept-survivors` has it do one read. If that works, the command is refused, and says to restart the node. |
| Permissions, a read-only mount or a lock keep it from opening. | The node had no device for it. | The command is refused. It names the drive, and says to mend it, copy it, or take it out of `disks`. |

To open the third kind read-only was weighed and not built. It would then count as a failing drive, so a wrong permission would start a rebuild early, and mending it would need a restart.

**Tests.** `a_drive_whose_writes_hang_hands_over_before_it_is_given_up` and `no_survivors_are_accepted_while_a_drive_cannot_be_opened_for_writing`. The second row has no test of the command, as the fault layer cannot hang writes alone:
`a_serving_drive_whose_writes_hang_is_told_from_one_that_hangs_altogether` checks what the command asks.

**Cost.** Such a drive holds up an acceptance in any partition, as nothing says what it has. A node of 0.2.0 names none. The answer to one admin call has a further, optional field.
