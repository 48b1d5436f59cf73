# On slow disks, each seal undoes a pass of settling

Kind: errors. Status: fixed. Found by: [fresh seeds](../fresh-seeds-after-three-features-met.md).

**How it showed.** In 2 of 3,305 runs, a lone member refused keys that were two periods of `seal_every` old. A pass took 0.4 to 0.7 s there, and a period 0.3 or 1 s.

**Cause.** An answer counted only if its partition was still in the same epoch, and each seal begins one.

**Fix.** That rule is needed only where a mark excuses a seat. If none is excused, an answer now outlasts the epoch, as long as the seats are the same and no disk has been lost or opened again (`still_counts`).
No version goes back on such a disk, so a pass in the new epoch would get the same answers.

**Limits.** With a member excused, a pass must still fit into one epoch. No rule can settle a key within two periods if one pass takes longer. So P5 keeps its condition, and the simulator its second try for slow drives.
The model was not changed, and the two seeds were not replayed, as the code has moved on.

**Test.** `a_put_settles_though_a_new_epoch_begins_during_the_pass`.
