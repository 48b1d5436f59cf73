# Keeping what could not be sent

## The problem

A disk that hands over a copy with a gap gives the members its intact pieces. The fault may pass, so [it kept the copy](bugs/a-move-erases-unreadable-copies.md) if the members
listed the same value and fewer than two had it whole (`is_wanted`). That was a second opinion on what the hand-over had just decided, and it was wrong wherever the members want a
value that they do not list. Two tests showed the erasure on all 24 seeds: the value before a put that has rotted, and a value whose loss an operator had accepted.

## Options

| | Result |
|---|---|
| Teach `is_wanted` the two cases. | Not built. Each case that it had missed so far had become a known issue, and this work found three more. |
| Note each failed read in a set beside the pass, and keep those keys. An earlier study tried it. | It passed both tests. But a read can fail for one member while two others take the whole, and it needed `is_wanted` to know when to stop. |
| Make a member's hand-over fail while it cannot read, as that trial did. | Not built. Each pass would send the rest again, the partition's other keys would wait, and `status` would not say why. |
| **Let the hand-over say so.** | Chosen. Damage lets a copy go in just two places, `tally` and `offer`. Both now give `Offer::Unreadable`, and `settle` turns that into `Fate::Unsent`. |

## The rule

An object, a salvaged value, a part or tags that had to be sent, and could not be read, stay. That holds for a former member, a lost disk, and a member that was rolled back past the floor.

Five things make it end, or keep it cheap. Each was switched off in turn, and its test then failed on 6 seeds of 6. They are in `crates/sim/tests/cluster/unsent_copies.rs`.

| Part | Without it | Test |
|---|---|---|
| A pass notes the *situation* of each copy: what the members list under its key and beside it, and what the map says of floor, doubt, acceptance and bucket. It sends nothing while that is the same. | The intact pieces are sent in every pass. | `what_can_be_read_of_such_a_copy_is_not_sent_again` |
| It tries again when the situation differs. | The copy stays after its key is deleted. | `such_a_copy_goes_once_its_key_is_put_again_or_deleted` |
| If no member lists the copy, the disk asks for a seal just above its birth. Below the floor it goes as any failed put does. | Nothing is sealed unless something is deleted. | `a_disk_asks_for_the_seal_that_lets_a_rotten_failed_put_go` |
| A lost disk does not record `HandedOver` while it keeps what was given up. | Its next pass takes the value for deleted. | `an_unreadable_copy_is_kept_after_its_loss_was_accepted` |
| A member that can read the salvaged value is not sent it. | The copy stays though another disk has given the whole. | `it_goes_once_another_disk_has_given_the_whole_to_be_salvaged` |

The situation notes only whether the copy is below the floor, and not the floor, which rises every few minutes in a busy partition.

It must be read *before* the try that decides to keep the copy. Read afterwards, it could already show a client's delete, and the copy would stay for good. To read it before the first try would cost every key a
look-up, and that try may itself give a record of the loss. So a copy that could not be sent is tried a second time in the same pass, after the look-up. Leaving that to the next pass would have made a lost disk verify all its objects twice.

## What else the scenes found

- **A member dropped such a copy**, in `dispute_as_member` and where the copy was to be salvaged (`a_member_keeps_an_unreadable_copy_…`).
- **A salvaged value was not kept at all** (`a_move_erases_no_salvaged_value_that_cannot_be_read_just_then`).
- **`declare-lost` erased the last copy**, though `status` advises it. A backup had been put over a member after an acceptance. Opening it raised its stamp, so as a lost disk it seemed to have seen the acceptance, and its
  values counted as deleted. Nothing in that depends on the copy being unreadable. A lost disk now goes by its note of when it was last heard, as a serving one does. The price is that a disk which is lost
  just after an acceptance, before it has made that note, may put deleted values in dispute.

## The record of a loss

An earlier study's `cluster` seed 130290618418987, with its six trial patches, had a former member forget the record of a lost object while one member listed it. The trace shows why. The other two members were
new and empty, and the one that listed it had every write. So the members as a whole "had every write", and the record was not passed on.

The study proposed to pass it on whenever a member lists the version. That would also turn a failed put into a loss while its one holder is making it void. So the hand-over now asks what a round's census asks: whether the
members *that lack it* are known to have every write. Where two members vote, a write may reach them only by a claim, which cannot carry such a record. There the disk waits for their rounds to copy it.
Both have a scene in `loss_records.rs`, which fails on 6 seeds of 6 without its part.

## Random runs

6,759 fresh seeds of `cluster`, 1,215 of `forks` and 1,270 of `restores` had no failure. That says little here: of the 7,701 whose counters were read, only `forks` kept a copy at all, in two passes.
So `random_rot_among_moves_and_roll_backs_erases_no_last_copy_and_heals` rots the copies of one key for good while disks are drained, lost, cut off and rolled back. 2,400 seeds of it kept a copy in 7,079 passes, and none failed.

## Cost

- A drain waits for a failed put that has rotted, until a floor passes it. That takes a round of each member, so up to half of `seal_every`, and longer while a member is down or full. It was a wrong guess that one full member would not matter: it cannot copy the scraps, and so settles no seal.
  `a_damaged_copy_goes_once_two_members_have_its_pieces_whichever_is_full` demanded the erasure. Its successor demands that any two members with room are enough to take the pieces, that the copy stays until a floor, and that it then goes.
- A member that keeps a copy does not catch up in that partition until the fault passes, the key is put or deleted, or the disk is declared lost. `status` says so.
- The pass that finds a copy unreadable sends its intact pieces twice as often as before. Each later pass costs one more look-up for each member and kept copy. Readable keys cost nothing more. None of it was timed.
- The simulated operator now ends such a wait in the new cases too, still only if an autopsy shows the cause.

## What it does not cover

Two places were left that dropped an unreadable copy: a rolled-back member's write above the floor, and a member that copies a loss in a round.
[An independent check](attacking-kept-copies.md) staged both as losses, found two more, and mended them.

## Splitting the hand-over

After these changes `hand_over.rs` had over 1,100 lines. It is now a folder: `facts.rs` asks the map and the members, `decision.rs` has four pure functions with a table of cases each, and `settle.rs`, `give.rs` and `send.rs` act.
Facts that cost a call are still gathered only where they were, so `settle` alternates between asking and acting; to gather them all first would have changed the messages. What `give_to` decides among its calls is not yet pure.
The printed traces were the same before and after, byte for byte, for 40 seeds of `cluster`, 20 of `restores`, and one seed of each scene in ten files that hand over (1.5 million lines).
