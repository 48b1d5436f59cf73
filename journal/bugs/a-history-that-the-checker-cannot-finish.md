# The checker of versions does not finish one history

Kind: the checks. Status: open. Found by: `cluster` seed 428446369421079, with `--versions always`, at commit 31f50de7.

The run itself ends. The first check of one name's history then does not pass, and the searches that follow it outlast the 600 s that a run may take.
**It is not known whether that history is wrong, or only too hard for the search.** No fix was tried, and it has no test.

Seed 536515272303153 of a later commit was "too tangled to be checked", with a dozen changes of one version's tags under way at once. The search may now visit 1,500,000 states, where it had 300,000, and finds an order for that one in a second. That excuses nothing.
