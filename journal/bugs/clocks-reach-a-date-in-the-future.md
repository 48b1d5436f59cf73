# An object that is replaced just as the clocks reach its date shares it

Kind: wrong answer. Status: fixed. Found by: a tester of the fix for deleted dates, who had not written it.

## How it showed

An object was put while the clocks were 20 s fast, and replaced 19.5 or 20.3 s later, with or without a delete. Both had the same second, so `If-Modified-Since` gave 304 for the new bytes. The window was 2 s.

## Cause

A date that was at most a second ahead was taken for that of a write just made, and two writes within a second may share a date. The date and the clocks are then just what they are for a busy key under right clocks, so no rule that knows only those can tell.

## Fix

Every write asks the voters first, so a voter sees a key's date change. It calls a date *fresh* if it saw the key with an earlier second less than a second ago, by its monotonic clock (`fresh_dates.rs`).
It tells any other date as the last millisecond of its second, so no message changes. A write shares a second only if it is fresh at every voter that has it. One of those had it when it was first shown.

If the second is not fresh and the clocks have not left it, the write waits until they have (`coordinator/dating.rs`). It then takes a new version or ballot: with the old one it got 503 if a seal had passed meanwhile. A voter that knows nothing, as after a restart, thus costs a wait and never a wrong date.

| Not chosen | Why |
|---|---|
| Pass every date of a later second than the clocks'. | Tried. It closes only the first half of the window. And with clocks under a second apart, a busy key ran 15 minutes ahead. |
| Always wait until the date's second is over. | Every key would take only one write a second from a client. |
| Take a date for fresh if any one voter does, or if it has just been copied. | It would spare those waits, but a voter that has only now caught up would vouch for an old date. |
| Take the next second without waiting. | With right clocks, a voter that has restarted would date an object in the future. |

## Test

In `clocks.rs`: `an_object_that_is_replaced_just_as_the_clocks_reach_its_date_gets_a_later_one`, `no_kind_of_write_shares_a_date_that_the_clocks_are_reaching_or_is_dated_ahead_for_it`
and `a_date_that_was_crowded_out_is_not_shared_as_the_clocks_reach_it`. The unit tests of `dating.rs` go through every millisecond of the window.

## Cost

None of this was timed.

- Such a write, or a conditional delete, waits for up to 2 s, and may wait again after it has asked the voters anew: a tester saw 2.6 s in all. With right clocks, a key's second write within one second waits for the end of that second if one of its voters missed the first, has restarted or has just joined. The scene `a_get_that_is_writing_back_to_a_silent_member_…` met this, and now begins a second later.
- A disk keeps about 100 bytes for each key that was written in the last two seconds.
- With `memory_snapshots = false` only two members vote, so each member looks the key up once more when it commits (`on_physical_machines_overwrites_through_different_nodes_do_not_wait`).
- Voters of the last release call every date fresh. So the bug stays until a key's nodes are upgraded, and until then a busy key that is 15 minutes ahead may keep its date for longer than a second.
