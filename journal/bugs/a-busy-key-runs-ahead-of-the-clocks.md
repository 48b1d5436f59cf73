# A busy key runs ahead of the clocks without limit

Kind: wrong answer. Status: partly fixed. Found by: a tester of the fix for deleted dates, who had not written it.

## How it showed

One clock was 5 s fast, and another node was restarted twice. After 50 s of puts a key was dated 4 hours ahead, so `If-Unmodified-Since` with the time of day gave 412.
Since [deleted dates are kept](a-put-after-a-delete-is-dated-before-it.md), no delete undid that.

## Cause

A date in the future is passed by a second with each put, and was held only at the limit of 15 minutes. When the median of the clocks went back by 2 s, the key was beyond the limit, and nothing held it.

## Fix

A pushed date's milliseconds say how far beyond the limit it was, and so in which second it was written (`coordinator/dating.rs`). It is passed once in each second, so it keeps pace with the clocks. It falls back a second for each second with no write.

To hold the date until the limit reaches it would be simpler, but gives 304 for new bytes for as long as the clocks went back.

## What is left

A busy key still gains a second with each put in two cases. In both, half of the clocks that a write hears must have been wrong.

| Case | Why it stays |
|---|---|
| It is 500 s or more beyond the limit. Each step of the clocks there and back may add 2 s to a key that never rests. | The milliseconds have no more values. If they wrapped round, writes that are minutes apart could share a date. |
| Its writers take turns, and their medians are 2 s or more apart. | Each turn looks like a step of the clocks, after which the date must be passed. |

`known_issue_a_busy_key_runs_ahead_without_limit_after_clocks_go_back_ten_minutes` shows the first.

## Test

`a_busy_key_does_not_run_away_after_clocks_go_back_a_few_seconds`, and `after_clocks_go_back_a_busy_key_gains_one_second_in_each_second` for every step up to 8 minutes.
`a_busy_key_still_gets_later_dates_after_clocks_go_back` forbids holding the date.

## Cost

- Dates that are not pushed are rounded down to even milliseconds. Over 500 conditional writes a second to one key, kept up, would take it ahead; that was 1,000.
- Between 15 and 23 minutes ahead, two writes within a second now share a date, as with right clocks.
- An odd date that an earlier release gave, and that is so far ahead, passes for a pushed one for 2 s of its life.
