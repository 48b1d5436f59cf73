# `accept-survivors` says that it has accepted, and the partition is in doubt again at once

Kind: hang or crash. Status: fixed. Found by: a test in the simulator.

**How it showed.** In two scenes of `forgotten_floors.rs`, on 15 and 2 seeds of 24, once [members that have left](members-that-left-answer-for-lost-keys.md#members-that-have-no-note) said so in a doubt too.
Older keys went on giving errors after the acceptance.

**Cause.** A forgotten floor had cast the doubt. Two members had lost their writes as well, which casts one when the first round is recorded. The acceptance came in between.

**Fix.** The command waits while a round of the members that are up would cast a doubt (`next_to_doubt`).

**Test.** `witnesses_that_have_no_seat_in_the_rebuilt_map_pass_their_floor_on` and `so_do_witnesses_that_the_rebuilt_map_has_never_heard_of`, which are unchanged.

**Cost.** That doubt is later than the command, which is therefore refused and must be repeated.

Attacked: it held, mostly by reading. The awaited round is of a member that is up and has a mark, and recording it clears that mark, so the wait ends. What holds up such a round, as a full disk or a lost one that has yet to hand over, held up the command before.
`members_that_have_left_cast_no_second_doubt_when_they_restart` accepts after a restart of every node.
