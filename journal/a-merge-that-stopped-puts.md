# A merge that stopped puts

**The problem.** A review on a disk of 16 TB saw an index merge stop every put for 10 s at 5 million objects, and for 90 s at 45 million, with 4 GiB more memory.
A merge of cached leaves waits for nothing, so it queued its output as fast as it could make it. Puts wait while 16 MiB is not durable, whoever's that is.

**Why no test saw it.** Simulated indexes have some tens of kilobytes, and the oracle asks only that a put is answered in the end.

**The test** has 13 MB of entries and a window of 4 MiB, and lets the disk do everything but the index's writes. The old code queued 26.6 MB, both copies of
everything, in a merge and in a checkpoint alike. The new code stays within the window throughout, and takes 10 MB of puts meanwhile. Nothing was timed.

| Way | |
|---|---|
| Leave the index out of the puts' window | Not built. Puts would go on, but memory would still be unbounded. |
| No slice while half the window is taken, by anybody | The review tried it, and the stop fell to 0.2 s. But steady puts or reclamation can hold half the window by themselves. Checkpoints would then starve until puts had to wait for them (reasoned). |
| **No slice while the index itself has half the window** | Each side has a share that the other cannot take. Half a window is also what makes the scheduler flush unasked, so a paused merge needs no flush of its own. |

A slice was 1,024 entries, and the entry of a 2 GB object has 2,000 pointers. So a slice now also ends after 256 KiB, or one alone could have overrun the window.
