# After many puts were shed, conditional writes fail with one node away

Kind: hang or crash. Status: partly fixed. Found by: a tester, by reading the code.

**How it showed.** In a staged test, 16,385 puts of different keys are reserved and go no further. With one member away, a conditional write of another key then gets 503, while plain puts work. After 16,000 it succeeds. It has not been seen on real processes.

**Cause.** A voter's [table of unfinished puts](../../docs/protocol.md#conditional-writes) holds 16,384 keys, and is emptied when it is full. The voter then cannot say of any key that no failed put lies on the third member. It can again only when the partition's epoch has ended and it has compared the partition with both peers, and nothing ended the epoch for that purpose.

**Fix.** The disk now seals such partitions at its next turn, as if they had tombstones, and the comparison follows by itself. To fence them at once would load the registry just when the cluster is overloaded, and the table would only fill again.

**What is left.** The error remains if a member goes away before that seal, which comes within about one period of `seal_every`. It cannot be avoided then: a failed put that the table has dropped may lie on the absent member.

**Test.** `after_a_seal_conditional_writes_can_do_without_a_member_again`. For what is left, `known_issue_many_shed_puts_of_other_keys_fail_a_conditional_write_with_one_node_away`, in `crates/cluster/src/tests/conditions.rs`.
