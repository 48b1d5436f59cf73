# Testing the fixes

**The problem.** Many fixes that followed [the campaigns](an-oracle-that-knows-the-truth.md#what-it-found-in-the-mended-protocol) were made in minutes, and their only
evidence was that a seed passed. But any change gives a seed another run. So somebody who had not written them acted each fault out, and then tried the schedules next to it.

**How.** A patch that was never committed put every fix behind an environment variable, so that one build could leave out any of them. A scene plays 24 seeds.

## Without their fixes

The seeds of the last campaign have [their own table](the-seeds-that-still-fail.md#mended). Each of its scenes fails on all 24 seeds. These are the earlier fixes.

| Fix | Test | Without the fix |
|---|---|---|
| A disk is tried again before survivors are accepted | `a_disk_that_has_recovered_between_two_attempts_to_open_it_is_tried_again` | 24 fail |
| Only the doubts that the operator has seen are accepted | `a_doubt_that_is_cast_while_the_command_runs_is_not_accepted_with_the_first` | 24 fail |
| A stalled hand-over looks at the floor again | `a_hand_over_that_stalls_while_the_floor_rises_does_not_bring_back_a_deleted_value` | 24 fail |
| Keys that no map lists are handed over | `a_disk_hands_over_and_forgets_the_keys_of_a_partition_that_the_map_never_gave_it` | 24 fail |
| No epoch is ended before a quorum has answered | `a_conditional_write_that_has_no_quorum_does_not_end_one_epoch_after_another` | 24 fail; one ended 379 epochs |
| A first placement after a rebuild is unsynced | `disks_that_are_first_placed_after_a_rebuild_do_not_vote_before_a_round` | It fails |
| No disk is erased while there are no partitions | `no_disk_is_erased_while_there_are_no_partitions_to_hand_over_to` | 24 fail |

Nine scenes that existed already were tried in the same way, and three passed without their fix.

- The scene of a sole member's rotten copy relied on the oracle, which let the erasure pass. It now reads the object at its end, and fails on all 24.
- The two scenes of a joining disk have two defences: no doubt is cast before the joiner is heard, and accepting waits for its hand-over. They fail only without both (22 and 24 seeds).
  The first defence now has a test of its own, `no_doubt_is_cast_before_a_joining_disk_has_been_heard`.

## The fix that was partial

Accepting survivors may give up only the disks that are out of reach. Three fixes in a row had each named one more case in which a closed disk is within reach: it is between two
attempts to open, it is in the middle of one, or the registry lost an answer. With all three in place, four neighbouring schedules still gave up the last copy.

| Schedule | Why the disk passed for out of reach |
|---|---|
| The registry goes on not answering that node | The node needed the registry to say what it has yet to hand over, and so said nothing. |
| The node's folder fails | Of all the reasons that say nothing about the device, only the registry's was listed. |
| An attempt meets the fault before the command, and ends after it | Its failure counted as the outcome of the retry. |
| One request to try again is lost | Nobody asked twice. |

**Why the checks missed it.** The oracle counts every drive of a node with a cut or lossy link as out of reach, which excuses the first and the last. The scenes hold messages back instead.

**The choice.** The list was turned round, so that a reason which nobody has thought of is waited for. A disk is out of reach only if an attempt that began after the command fails on the
device itself, or if its node leaves three questions unanswered. A node that cannot read the newest map names all its devices. The price is that such a node holds up the command, and the rounds
that wait for lost disks, until it reaches the registry or is stopped. The command says which node it is.

A lost disk that is handing over is no longer tried afresh. By reading, not by a test: each command made it count as opening for a whole pass, and a pass over a large disk takes longer than
the command waits.

**Left as it is.** A lost disk that has yet to hand over, and whose reads then all fail, is waited for until it is taken out or its node restarts. The failure may pass, and an error is better than
believing a member that has crashed. (It has since been [fixed](bugs/failing-lost-disk-is-waited-for.md).)
