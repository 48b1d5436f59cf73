# A busy key runs ahead of the clocks without limit

Kind: wrong answer. Status: fixed. Found by: a tester of the fix for deleted dates, who had not written it.

## How it showed

One clock was 5 s fast, and another node was restarted twice. After 50 s of puts a key was dated 4 hours ahead, so `If-Unmodified-Since` with the time of day gave 412.
Since [deleted dates are kept](a-put-after-a-delete-is-dated-before-it.md), no delete undid that.

## Cause

A date in the future is passed by a second with each put, and was held only at the limit of 15 minutes. When the median of the clocks went back by 2 s, the key was beyond the limit, and nothing held it.

## Fix

At the limit or beyond, a busy key keeps a second for as long as its voters call that [fresh](clocks-reach-a-date-in-the-future.md), which is a second by their monotonic clocks (`coordinator/dating.rs`).
So it keeps pace with the clocks however far ahead it is, and whatever they do. It falls back a second for each second with no write.
A key counts as busy once writes have pushed it eight times, or once after a pause. The date's milliseconds keep that count.

| Not chosen | Why |
|---|---|
| The milliseconds say in which second of the clocks the date was pushed. | It was the first fix. They ran out 23 minutes ahead, and writers whose clocks were 2 s apart looked like steps of the clocks. |
| Hold the date until the limit reaches it. | It gives 304 for new bytes for as long as the clocks went back. |
| Have each write wait a second. | A busy key would take one write a second for as long as it is ahead, which may be years. |

A key that wrong clocks have dated ahead still stays ahead for as long as it is written every second, and if it is busy it runs up to the limit. Its date cannot fall back faster, or new bytes would pass for old ones.

## Test

In `clocks.rs`, the three tests that begin with `a_busy_key_does_not_run_away`, and `a_busy_key_with_a_wild_date_does_not_run_away_and_still_gets_later_dates`.
`a_busy_key_still_gets_later_dates_after_clocks_go_back` forbids holding the date.

## Cost

- Dates that are not pushed are rounded down to even milliseconds. Over 490 conditional writes a second to one key, kept up, would take it ahead; that was 1,000.
- From 15 minutes ahead on, two writes of a busy key within a second share a date, as with right clocks.
- A voter that restarts, or misses a write, can cost such a key one more second.
