# Deleting many versions of one key with one claim

**The problem.** A batch took one claim for each version, and each claim compared the members down to the first version that stays. So it passed the tombstones of all earlier batches.
The review of commit 13063706 purged 12,000 versions in batches of 1,000, newest first: they took 3.6, 15, 25 and at last over 60 s.

| Option | Cost of 1,000 versions | |
|---|---|---|
| A claim for each | 1,000 claims, and as many comparisons | As it was |
| **The claim of expiry, for up to 127** | 8 claims, and 8 comparisons | Chosen |
| A second kind of claim | The same | It would repeat the logic that finishes an interrupted one |
| Keep the last comparison for the next claim | 1,000 claims | A failed put may come between the two |

A client's claim names a revision of the lifecycle rules that is never withdrawn, so whoever meets it finishes it. Were it dropped, a late commit could delete a version that had been locked since.
Earlier nodes would drop it, so it waits for feature level 4. The null version, deletes with conditions, and partitions that are in doubt or have a nearly full member still take a claim each.

**Measured** when this was first written, in commit 7bd63bcb, on three processes with a hard disk's timing and a busy machine: 1,000 versions took 34.5, 35.1 and 35.9 s before, and 0.52, 0.54 and 0.52 after.
Now a test counts the commits, and nothing has been timed again.

**What is left.** Each claim still passes the earlier tombstones, so a purge from the newest page down is still quadratic, with a factor that is 127 times smaller.
