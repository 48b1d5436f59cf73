# Ten faults of the console

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** In Chromium, on four nodes. The table has each.

**Cause.** Mostly, the page was built anew at each refresh, and only its usual path had been tried.

**Fix.**

| Fault | Cause | Fix |
|---|---|---|
| A dead node's disks filled the banner | The map's troubles came first | Nodes come first, in `status` too, and the rest can be opened |
| A key whose secret was never shown | A dialog that was closed forgot its running act | `ask` waits for the act, and gives or shows its outcome |
| A blank page if the node hangs at sign-in | The banner was in the hidden part | It is outside. Its links are remembered from any earlier sign-in, as only the token's holder may learn them |
| "Failed to fetch" after an upload | The listing's error overwrote the upload's | Each has its own place |
| Names that look alike | Browsers fold spaces | Odd spaces and unseen characters are spelled out, and a marker is called one |
| A dead node holds "0 B", and there is "Nothing to rebuild" | Unknown was summed as zero, and catching up was not counted | Figures say what they lack, and disks give their partitions to catch up |
| "5 objects" in a bucket that shows none | The count has old versions and parts | It says so, and an empty folder names the commands that bring an object back |
| Drain folds its card | The click reached the card's heading | It opens the card, whose heading has the progress |
| Controls out of reach | Upload was a label, cards were replaced every 2 s, and widths were fixed | A button, changes in place, and widths that yield |
| A delete returns to the first page | The folder was listed again | Only that card goes, with a notice |

**Where else it was sought.** `cairn admin nodes` also showed a dead node as holding 0 B. Every dialog shares `ask`, and every call that gets no answer now says whether it may have been done.

**Test.** Four more tests in `crates/cairn/tests/console/main.rs`, with a step for each row. The progress of catching up is tested on a real status in which only the disks' state is changed, as real disks are too quick.

**Cost.** None for requests.
