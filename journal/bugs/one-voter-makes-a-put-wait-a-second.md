# One voter that missed a vote makes a put wait for a second

Kind: broken promise, and a test that failed now and then. Status: partly fixed. Found by: `no_request_through_the_other_nodes_fails_or_takes_a_second`; listed by the review of commit fa590a3d.

## How it showed

With one faulty node and right clocks, a put slept 0.94 s for its date's second to end, and then waited 55 ms for a mark. Any change that shifted the test's seeds could make it fail.

## Cause

Two writes share a second only if [it is fresh](clocks-reach-a-date-in-the-future.md) at every voter that was heard. A voter that has restarted or missed a vote calls nothing fresh.
A write hears only the first quorum to answer, so the faulty node decided whenever it was quick.

## Fix

Before it waits, a write asks all voters again (`Dating::ask_every_voter`). If any quorum calls the second fresh, or has yet to see it, there is no wait. That quorum could as well have been the first to answer, so the rule for sharing a date is the same, and there is no new false 304.

| Not built | Why |
|---|---|
| Commit at once, and delay only the answer | The wait itself can be a whole second, and readers would see a date in the future. |
| Take the next second without waiting | That second is then shown early, so a write in it is no longer fresh, and has to wait instead. |
| Give the object a date mark | With right clocks it would never get a 304 for its own date, and could get 409. |
| Believe any one voter that was never behind | It needs a third state in the message, and so a feature level. |

The other wait, for a bound on crowded-out dates, is as it was. It takes a restart within two seconds of thousands of deletes on one disk.

## Test

`one_voter_that_has_missed_a_vote_makes_no_write_wait_for_the_next_second` fails without the fix. The first test is unchanged.
Its body was run on other seeds. It fails so seldom that a copy with a limit of 400 ms, which ends a run at its first slower request, tells more.

| | Before | After |
|---|--:|--:|
| Of seeds 1,000 to 2,499, runs that fail | 0 | 0 |
| Of seeds 3,000 to 3,999, runs with a request of over 400 ms | 481 | 38 |
| Of those requests, over 1 s | 2 | 0 |
| The slowest | 1.1 s | 0.72 s |

Of the five slowest that are left, two met several faults in a row. Three still waited for their date, because two of the key's three disks had joined or reopened within that very second. No quorum can vouch for it then.
With a limit of 750 ms, 2 of 3,000 further seeds had a slower request: 0.77 and 0.80 s.

## What is left

That last wait shows on every seed of `known_issue_a_put_waits_for_the_next_second_after_two_members_have_restarted`. Compare two runs, in each of which two voters have just opened and the key is dated in the present second.
In one it was written a moment ago. In the other, wrong clocks gave it that date days ago, and a client has cached it since. The two voters hold the same bytes.
Nor does it help that the third is up, and saw the second begin. In the second run the network may have held back that write's vote and commit to it, which the other two made a quorum without. Both then reach it a moment ago, just as in the first. So no voter knows that it was never behind.
To share the date would give that client a false 304 in the second run, so both wait. The table above has the other ways out, and what each would cost.

## Cost

Three small calls, and at most `behind_after`, for a write that was about to wait, or a delete in its place. Other writes make no more calls.
