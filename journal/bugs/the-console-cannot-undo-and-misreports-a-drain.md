# The console cannot undo a delete, and misreports a drain

Kind: errors. Status: fixed. Found by: the review of commit 13063706.

**How it showed.** In Chromium, on four nodes. The table has each fault.

**Cause and fix.**

| Fault | Cause | Fix |
|---|---|---|
| A deleted object vanished, and an old version could only be downloaded | The page had only the plain listing | [*Show deleted* and *Restore*](../restoring-from-the-console.md) |
| A drained node that was stopped was to be brought back or declared lost | It got the warnings of any absent node | Its card says to forget it first, and has the button. Once it has stopped, `status` says the same in place of those warnings |
| A double click reached a Delete button beneath | Only dialogs ignored a second click | Every button and link does |
| "Stored" counted moved data twice | A draining disk keeps what it has given away for a while | What is still to come is estimated from its partitions |
| One card had 256 partitions to go, and another 32 | Only one counted those that had moved and were not yet handed over | Both do |
| A drain that was stuck had "about 6 s" left | The estimate was the mean since the start | After 15 s, and four times its usual step, the card says for how long nothing was done |
| With two nodes dead, a key was made and its secret never shown | The registry took the key, and most nodes could not confirm it | `create-key` first asks most nodes. If they go just after that, the error names the key to revoke |
| A drained node with a failed disk had no state | Every disk had to read "drained" | A node is drained when none of its disks serves on, or has partitions |
| No key could be changed or revoked | | Buttons for both |
| An upload's outcome showed in another bucket; a missing bucket offered Upload | The notice named no place, and a 404 was like any error | It names its place once that is left, and a 404 hides the controls |
| No count of current objects | The disks count versions | A listing counts up to 1,000 for the open folder. **The list of buckets still has only the count with old versions** |
| The banner did not say what a death means | | It says that requests are served, if they are, and after how long the rebuild starts. **It has no countdown**, as only the controller knows since when a disk is away |
| No sign-out; long names; faint labels | | A button; three lines at most; colours for each scheme |

**Where else it was sought.** The test of contrast measures every text of four pages in both schemes, and not only the two labels.

**Test.** `undo.py`, `access.py`, `drain.py` and `looks.py` in `crates/cairn/tests/console/`. A stuck drain and the disks' colours are tested on a real status with some fields changed, and "Stored" in `admin/service.rs`, as a real drain is over between two looks.

**Cost.** One more round of calls for `create-key`, and one more listing when a folder of a versioned bucket is opened.
