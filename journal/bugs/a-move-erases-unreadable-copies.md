# A move erases every copy of an object that cannot be read just then

Kind: lost data. Status: partly fixed. Found by: a tester of the operator's tools.

**How it showed.** One bit of each copy of 60 objects read wrong for a while. Their holders were drained meanwhile. When the fault had passed, all 60 still gave
errors, though their bytes lay intact in the old holders' files. Merely adding two nodes lost 8. With no move, none was lost. Commit c8219df does the same.

**Cause.** A newcomer that finds no good copy takes the record of a loss, so that the move can end. The disk that has left then counted a copy that it could not
read as handed over, once the members had its intact blocks. The block that failed two reads was erased, on one disk after another.

**Fix.** A disk that has left keeps an object, a part or tags that it cannot read (`anti_entropy/hand_over/unreadable.rs`). It lets go once two members have the value whole, or none lists it any more.
The move itself ends as before, and the partition's other keys are forgotten. `status` names the disk, counts what it keeps, and gives one key and the ways to end the wait.

**Tests.** `a_move_erases_no_copy_that_cannot_be_read_just_then`, `any_one_of_the_unreadable_copies_mends_the_members_after_a_move` and
`a_disk_that_keeps_an_unreadable_copy_forgets_the_rest_and_says_what_ends_the_wait`.

**Cost.** While it keeps a key, the disk has not handed over that partition. So a drain does not end, `forget` is refused, the disk cannot take a seat there again, and it goes through
its index again and again. No format or message has changed.

## What the first fix missed

Each has a test in `crates/sim/tests/cluster/unreadable_copies.rs`, which failed on all 24 seeds.

| The copy was still erased if | Now | Test |
|---|---|---|
| all three members had damaged copies of their own | Only whole copies count. | `an_unreadable_copy_is_kept_though_three_members_have_damaged_ones` |
| the object had been given tags since | A later version with the same bytes counts as the same value. | `an_unreadable_copy_is_kept_though_its_object_has_been_given_tags_since` |
| it held tags that commit 13e223f had kept apart from their object | They are kept too, and a drain waits for them, until they mend or their object is deleted or put again. | `a_move_erases_no_unreadable_tags_that_an_earlier_release_kept_apart` |
| the disk was lost | It hands over the rest, and nothing waits for it. But it is not formatted, and goes on trying. | `a_lost_disk_is_not_formatted_while_it_has_an_unreadable_copy` |
| the registry was rebuilt | Its node answers the roll call once the members have all that it can read. | `a_rebuild_of_the_registry_neither_erases_an_unreadable_copy_nor_waits_for_it` |
| the partition was in doubt | The same for `accept-survivors`. The members are given a record of the loss, so that they list the object. | `a_doubt_neither_erases_an_unreadable_copy_nor_waits_for_it` |
| members without a quorum waited for the disk | It stays, and [they go on without it](#members-without-a-quorum). | `members_without_a_quorum_do_not_have_an_unreadable_copy_erased` |

**The rest was sent without end.** One object of 60 MiB kept 200 MiB/s flowing. Now the disk remembers one piece that no disk had, and each pass looks only for that. It sends again when that turns up,
or a member has changed or restarted. A lost disk does not even go through its index until then (`a_disk_does_not_send_again_what_it_can_read_of_a_copy_that_it_keeps`).

**Cost.** A drain now also waits for an object that has rotted for good at the same place on all four disks. `replace` is refused for a lost disk that keeps a copy, until the object is deleted or put again,
or a blank drive is put in its place. `forget` is not refused, and warns against wiping a lost disk. A put that had failed before a doubt, and has rotted on a disk that has left, makes its key give errors until it is written again; the value before it is salvaged.

`a_member_whose_fault_passes_is_mended_by_what_a_disk_has_left_with_it` demanded that such a disk forgets its copy. Now the disk is destroyed instead, so its scraps must still be enough.
Two scenes with a lost absentee demanded it too, and now wait until the disk has left its scraps. The one that goes on to mend the object destroys the disk first.
The simulated operator ends such a wait only if an autopsy shows its cause, so a disk that keeps a copy wrongly still fails the run.

`cluster` seed 37044732050207 met that wait: such a disk came back under a successor that had not yet opened. The node named its need of a blank drive, but the simulated operator looked only while a partition had a trouble.
It now looks while any disk does not serve (`a_successor_that_has_not_opened_waits_for_a_blank_drive_if_a_kept_copy_comes_back`).

CI met another on `cluster` seed 428140181279819 of commit f84e09a5. One of only three disks was declared lost, and had a failed put that had rotted. It keeps that until a floor has passed it, a floor takes three members, and no other disk could take the seat.
The nodes asked for a blank drive or another node, and the simulated operator gave neither: it knew only a roll-back as a cause for a floor to stand still. It now also knows a lost member with no successor.
To have the disk drop the copy on two members' word was not tried, as that word is what the floor makes safe. `a_lost_disk_with_no_successor_keeps_a_rotten_failed_put_until_a_disk_is_added` stuck as the seed did, and shows that either remedy ends the wait.

## Values that no member lists

Only a value that some member listed was kept in this way. So a copy was still erased if a later put had replaced it and had no good copy left, or if an operator had accepted its loss while its disk was out of reach.
Now [whatever a hand-over had to send, and could not read, stays](../keeping-what-could-not-be-sent.md). The tests are in `crates/sim/tests/cluster/unsent_copies.rs`.

## Members without a quorum

They waited for such a disk until it was declared lost, and their partition gave errors. They go by the map, which did not tell a disk that has handed over from one that has forgotten.
From feature level 3, the disk records in which epoch its last complete pass began (`Map::record_remains`), and is not waited for.

That is safe as the roll call is: the pass has given the members all that can be read, and the record of a loss for whatever else may have been acknowledged.
The record stops counting when the seats change, a member is lost, any of the four disks opens again, or the registry is rebuilt. It costs one change of the map after each of those, and goes when the disk forgets the partition.

The tests are `members_without_a_quorum_do_not_wait_for_a_disk_that_keeps_an_unreadable_copy` and `a_former_member_that_cannot_read_the_last_copy_ends_the_wait_and_uncovers_no_older_value`.

## What is left

**A roll call may wait for such a disk**, if the rebuilt map does not know that the disk ever had the partition: it could be given a seat there while it has the old copy. `known_issue_a_rebuild_from_before_a_disks_seat_waits_for_its_unreadable_copy` shows it.
`status` names the disk. To `declare-lost` it ends the wait, and erases no such copy.
