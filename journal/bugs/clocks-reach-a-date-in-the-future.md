# An object that is replaced just as the clocks reach its date shares it

Kind: wrong answer. Status: open. Found by: a tester of the fix for deleted dates, who had not written it.

## How it showed

An object was put while the clocks were 20 s fast, and replaced 19.5 or 20.3 s later, with or without a delete. Both had the same second, so `If-Modified-Since` gave 304 for the new bytes. The window is 2 s.

## Cause

A date that is at most a second ahead is taken for that of a write just made, and two writes within a second may share a date (`coordinator/dating.rs`).

## Attempts

A write knows the old date and the clocks. Here both are just what they are for a busy key under right clocks, so any rule treats the two alike.

| Attempt | Result |
|---|---|
| Pass every date of a later second than the clocks'. | Tried. It closes only the first half of the window. And with clocks under a second apart, a busy key ran 15 minutes ahead, which gives 412 (`clocks_that_differ_by_under_a_second_push_no_date_ahead`). |
| Wait until the date's second is over. | Not built. It is exact, but every key would take only one write a second from a client. |
| Voters tell how long ago they stored the date, by their monotonic clocks, and a write waits only for an old one. | Not built. It is the way left to try. It needs a new field in each vote, and a record of each recent write. |

## Test

`known_issue_an_object_that_is_replaced_just_as_the_clocks_reach_its_date_shares_it`.
