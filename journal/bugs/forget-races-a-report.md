# `forget` says that it failed, if the node reports meanwhile

Kind: wrong answer. Status: fixed. Found by: a test of membership on a busy machine.

**How it showed.** `cairn admin forget NODE` said "the map was changed by someone else", though the node had been forgotten.

**Cause.** The node's report is removed by compare-and-swap, which was tried once.

**Fix.** It is read and removed again after a conflict.

**Test.** `a_node_is_forgotten_though_its_last_report_comes_in_between`.

**Cost.** None that is known.
