# When the registry forgets

Of the wrong answers that were traced in some 30,000 early seeds of the simulator, all but one (two disks rolled back at once)
came from a registry that was wiped or restored, which the starting design gave one sentence.

**A restored registry was written to** 238 times in 2,000 runs. A node that had been away since the backup saw nothing wrong, and
gave new meanings to used epochs. The nodes that knew better only refused to follow. Now the first of them ends the log with an
empty delta, which nobody can apply; the next 11,080 runs had 56 such appends (the simulator had also stopped overlapping restores). We took the rest for a limit, and had the simulator end such
runs early. An independent check called that a weakened test, and it was: see [two histories](two-histories.md).

**An old disk passed for current**, in three of those 11,080 runs, one with a stale read. The flush counts that expose it were in
the registry, and were lost with it. The same window stood open for as long as the registry was merely down. Each node now also
keeps its counts in its own folder. Either copy catches what the other cannot: the registry's a whole machine that is rolled back.

**A node's copy of the map lags**, and the first rule, "save before destroying anything", was too weak. The model showed two moves
slipping past it, and then a joining disk keeping a write that a rebuilt map knew nothing of. The rule is now also "save before
taking keys of a partition that is new here". It costs the first write to a joining disk one small file write.

**A worry that did not show.** Opening a store might raise its flush count until an old disk looks current. With the guard taken
out, ten openings in a row left the count at 2, so the test written for it could not fail and was dropped. The guards stay, since
a store that has housekeeping to do writes unasked.

## Found by changing something else

Saving the map earlier shifted the simulator's timing, and three scripted tests that had passed began to fail, each for a real reason.

- The controller undid an operator's "give up" on the strength of a report from before it.
- The planner compared the objects' bytes with whole devices, and so rebuilt into room that was not there.
- A streamed get failed when its source was cut off and the key was overwritten within the second that it waited (3 of 300 seeds).
  The other members are now asked to hold the version once a stream is long or late. Asking on every streamed get would have cost
  four small messages on a fifth of the `archive` workload's gets; that was not measured.
