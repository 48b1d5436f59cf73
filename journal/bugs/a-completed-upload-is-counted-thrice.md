# An object's room is counted three times if its coordinator dies just after completing it

Kind: hang or crash. Status: open. Found by: a tester, by reading the code.

**How it showed.** In a staged test, a coordinator is cut off as it answers a completion. Minutes later each disk still counts three times the object's size as used. A disk that is nearly full would refuse puts for which it has room.

**Cause.** The parts, the claim and the object share their bytes, but a store counts each entry in full. The coordinator deletes the first two after it has answered. If it cannot, they stay until the sweep, which runs every ten minutes.

**Attempts.** None. Deleting them before the answer would only shorten the window, and a store does not know which entries share bytes.

**Test.** `known_issue_an_object_is_counted_thrice_if_its_coordinator_goes_just_after_completing_it`, in `crates/cluster/src/tests/multipart.rs`.
