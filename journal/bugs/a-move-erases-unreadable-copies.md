# A move erases every copy of an object that cannot be read just then

Kind: lost data. Status: partly fixed. Found by: a tester of the operator's tools.

**How it showed.** One bit of each copy of 60 objects read wrong for a while. Their holders were drained meanwhile. When the fault had passed, all 60 still gave
errors, though their bytes lay intact in the old holders' files. Merely adding two nodes lost 8. With no move, none was lost. Commit c8219df does the same.

**Cause.** A newcomer that finds no good copy takes the record of a loss, so that the move can end. The disk that has left then counted a copy that it could not
read as handed over, once the members had its intact blocks. The block that failed two reads was erased, on one disk after another.

**Fix.** A disk that has left keeps an object or a part that it cannot read, and tries again on each pass. It lets go once two members have the value whole, all three
have stored bytes of their own, or none lists it any more. The move itself ends as before, and the partition's other keys are forgotten.
`status` names the disk, counts what it keeps, and gives one key and the ways to end the wait: delete the object, or `declare-lost` the disk.

**Tests.** `a_move_erases_no_copy_that_cannot_be_read_just_then`, `any_one_of_the_unreadable_copies_mends_the_members_after_a_move` and
`a_disk_that_keeps_an_unreadable_copy_forgets_the_rest_and_says_what_ends_the_wait`.

**Cost.** While it keeps a key, the disk has not handed over that partition. So a drain does not end, `forget` is refused, the disk cannot take a seat there again, and it goes through
its index again and again. No format or message has changed.

## What is left

Both take a fault that passes on one disk, and lasting damage to the same block on every other that has it.

- **All three members have damaged copies of their own.** The fourth is erased: `known_issue_an_unreadable_copy_is_erased_if_three_members_have_damaged_ones`.
- **The disk is lost**, and is then formatted: `known_issue_an_unreadable_copy_is_erased_with_a_disk_that_is_lost`.

To keep these too would go against `a_member_whose_fault_passes_is_mended_by_what_a_disk_has_left_with_it` and `a_lost_disk_mends_the_last_member_or_gives_up_a_block_that_both_lack`,
which demand that such a hand-over ends. And `declare-lost` would no longer end the wait.

**The copy also goes if the partition gives errors until the disk has handed over**: after `rebuild-registry`, in a doubt, or when members that have lost writes wait for former ones.
At first it stayed then too, and a random run never came out of its rebuild. To keep it, the map would have to tell a disk that has handed over from one that has forgotten. This has no test yet.

**Attacked.** The fix held through a power cut, kills, a wiped member and rising floors. But the disk sends what it can read again in each pass, without end: one object of 60 MiB kept 200 MiB/s flowing, against 60 before.
