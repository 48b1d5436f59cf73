# A manual

**The problem.** An earlier review counted 3,515 words in the README, 69% of them known issues, with the first command on line 145. `docs/` had 50,600 words. Each fixed bug had added a
sentence in the fix's own terms, and each new measurement a row beside the old ones. The protocol took three pages and had no list of its messages. An operator's disasters were
25 paragraphs under one heading.

**What was done.**

| Before | Words | After | Words |
|---|--:|---|--:|
| README | 3,515 | README, known issues | 640, 1,770 |
| replication, conditional writes, healing, placement | 11,880 | protocol, healing | 1,970, 1,410 |
| operation | 4,750 | operation, runbooks | 1,620, 1,700 |
| simulation, model, fault tests, testing the store, audit | 6,010 | testing | 1,110 |
| targets, sizing | 2,640 | targets, sizing | 430, 490 |
| All of `docs/` | 50,600 | | 24,100 |

Those are counts by `wc -w`, before the features of 0.2.0 were added.

**Options for what was cut.** Pages beside the code, such as `audit/README.md`, would have met the count and left as much to keep true. Deleting it would have lost reasons that are written nowhere else.
So the passages moved unchanged into three entries that are dated and need no upkeep: [corner cases](corner-cases-of-the-protocol.md), [what the checks allow](what-the-checks-allow.md) and
[the figures](figures-up-to-0.1.0.md). Tables that only listed test files were dropped.

**How losses were looked for.** A script listed every option, variable and quoted name of the old pages that the new ones lacked. It found an option, seven benchmark scenarios, an alert and a note on
`listen.advertise`, which went back in. It cannot find a lost sentence that has no such name.

**What keeps it true.** `xtask/tests/links.rs` checks links and anchors, the pages that code names, and the files and functions that `ARCHITECTURE.md` names. Nothing checks the prose.

**What it costs.** The manual no longer says how each rare restore is handled, only what the operator sees and does. Eight pages were merged into others, so outside links to them break.

## Two readers, at 0.3.0

**The problem.** `docs/` was back at 47,616 words, and the review of commit 13063706 found that a newcomer could follow neither the page on healing nor the known issues. Both began with the mechanism, in the code's words.
The page on healing did not say what a client sees when a disk dies.

| Option | Result |
|---|---|
| Shorten every sentence | Not done. The pages were too dense already: that is what made them hard to follow. |
| Move passages to the journal again | Not done. The protocol and the disk's format must stay true, and nobody keeps the journal so. |
| Split by reader | Chosen, against the argument above. An operator reads `docs/`, and whoever changes a crate finds its page beside the code. |

`docs/` now has about 34,500 words, and the pages beside the code 14,100. **So the whole did not shrink:** it grew by about 1,000 words. What was cut as repetition went into the new page on failures, the titles of the new pages, and what to do about each known issue.

**Checks.** The script above found one setting lost, which went back in. The README's steps and the guide's were followed with the AWS CLI, the guide's on three addresses with etcd over TLS, but without the package and systemd.
A disk was made to fail there and was replaced, as the new page says. That showed one wrong guess: a failed disk is not given up "at once", but shows as silent for some seconds first.
The test of links now covers the pages beside the code.
