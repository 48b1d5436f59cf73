# After many puts were shed, conditional writes fail with one node away

Kind: hang or crash. Status: fixed. Found by: a tester, by reading the code.

**How it showed.** In a staged test, 16,385 puts of different keys are reserved and go no further. With one member away, a conditional write of another key then gets 503, while plain puts work. After 16,000 it succeeds. It has not been seen on real processes.

**Cause.** A voter's [table of unfinished puts](../../crates/cluster/README.md#conditional-writes) holds 16,384 keys, and is emptied when it is full. The voter then cannot say of any key that no failed put lies on the third member. It can again only when the partition's epoch has ended and it has compared the partition with both peers, and nothing ended the epoch for that purpose.

**First fix.** The disk now seals such partitions at its next turn, as if they had tombstones, and the comparison follows by itself. To fence them at once would load the registry just when the cluster is overloaded, and the table would only fill again.

**Second fix.** The error remained if a member went away before that seal. We had thought that unavoidable, but it is so only for the names that were dropped. A full table is now emptied into a Bloom filter of names, and the voter goes on telling of every name that is not in it.
The filter has no false negatives, and is let go once every partition has been compared again.

A false positive gives the old error for that one name, until the seal. By calculation that is one name in 200,000 after 100,000 unfinished puts on one disk, and one in 50 after a million. No bounded memory can be exact about any number of names.

**Test.** `many_shed_puts_of_other_keys_fail_no_conditional_write_with_one_node_away`. `many_shed_puts_hide_no_failed_put_that_lies_on_the_member_that_is_away` guards the other side.
`after_a_seal_conditional_writes_can_do_without_a_member_again` now also writes a name that was dropped, so that it still needs the first fix.

**Cost.** 1 MiB for each disk whose table has overflowed, until its next comparison.
