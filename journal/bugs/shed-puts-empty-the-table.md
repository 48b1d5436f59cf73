# After many puts were shed, conditional writes fail with one node away

Kind: hang or crash. Status: open. Found by: a tester, by reading the code.

**How it showed.** In a staged test, 16,385 puts of different keys are reserved and go no further. With one member away, a conditional write of another key then gets 503, while plain puts work. After 16,000 it succeeds. It has not been seen on real processes.

**Cause.** A voter's [table of unfinished puts](../../docs/protocol.md#conditional-writes) holds 16,384 keys, and is emptied when it is full. The voter then cannot say of any key that no failed put lies on the third member. It can again only when the partition's epoch has ended and it has compared the partition with both peers, and nothing ends the epoch for that purpose.

**Attempts.** None. A disk could fence its partitions when the table fills up, but that sends the registry a change for each of them, just when the cluster is overloaded.

**Test.** `known_issue_many_shed_puts_of_other_keys_fail_a_conditional_write_with_one_node_away`, in `crates/cluster/src/tests/conditions.rs`.
