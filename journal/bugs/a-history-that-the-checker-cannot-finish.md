# The checker of versions does not finish one history

Kind: the checks. Status: partly fixed. Found by: `cluster` seed 428446369421079, with `--versions always`, at commit 31f50de7.

The run itself ends. The first check of one name's history then does not pass, and the searches that follow it outlast the 600 s that a run may take.
**It is not known whether that history is wrong, or only too hard for the search.** Its commit is not in this history, so it cannot be replayed, and it has no test.

One waste explains the time. After a search that failed, the oracle looked into one version's past and searched again, even if no limit applied to that version and the search was the very same. An undecided search names every version, so it was repeated for each. It now searches again only after a lapse, which changes no verdict.

Seed 536515272303153 of a later commit was "too tangled to be checked", with a dozen changes of one version's tags under way at once. The search may now visit 1,500,000 states, where it had 300,000, and finds an order for that one in a second. That excuses nothing.
