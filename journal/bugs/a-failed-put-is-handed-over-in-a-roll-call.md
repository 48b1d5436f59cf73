# A failed put appears after a delete by id if it is handed over in a roll call

Kind: wrong answer. Status: fixed. Found by: a fresh seed of the `cluster` campaign, 412003820235658 at commit 426f344b.

## How it showed

In simulation, a put of a version failed, with one copy on a disk that had just been declared lost. A delete by id found it absent. The registry was lost and rebuilt before that disk had handed over, and the failed put could then be read.

## Cause

In a roll call nobody votes and the marks show nothing, so the put could not be dropped. The [fix for such cases](a-failed-put-is-handed-over-without-a-quorum.md) disputes it, but made an exception of roll calls.
There the version was handed over as it is, just as before that fix.

## Fix

It is disputed in a roll call too (`HandOver::seems_passed_over`). There a claim counts only if it is [later than all that the disk has of the name](../a-failed-put-without-a-quorum.md#in-a-roll-call).

## Where else

Lost disks, former members and restored members all ask that one function. Its other exceptions were [a doubt](a-failed-put-is-handed-over-before-a-doubt.md), and a version below the floor, which has rules of its own.

## Test

`a_failed_put_whose_retry_has_been_erased_is_disputed_in_a_roll_call` and `a_failed_put_over_a_conditional_one_is_disputed_in_a_roll_call` each fail on all 24 seeds without the fix.
`a_roll_call_disputes_no_version_from_a_disk_that_the_map_has_forgotten` checks the other side.

## Cost

Nothing on a request's path. In a roll call, each version that all members lack costs two scans of its name at each of them and on the disk itself, so a name's cost grows with the square of such versions (not timed).
Its hand-over waits for every member, as their votes do. A key gives errors for as long as its disputed version is current.

## If every map forgets that the disk has left

If every `state_dir` goes back to before the disk left, and the disks do not, the rebuilt map takes it for a member that was never restored. It hands nothing over, and rounds spread its failed put.
This was found by reading, and then staged.

One fix was tried and taken out: a rebuilt map had every member vet its writes, as a restored one does. Each then waited for the others to show their keys, so no roll call ended, and 29 scenes failed, this one among them.
To let a hand-over ask members that are still vetting, in `seems_passed_over` alone, changed nothing.

The fix leaves the map alone. Until the members vote again, [whoever copies an entry first compares its name at all members](../a-failed-put-without-a-quorum.md#in-a-doubt-and-after-a-rebuild), so only names that differ are looked at.
The tests are `a_failed_put_is_disputed_if_every_map_forgets_that_its_disk_has_left`, which was an expected failure, and the two after it. The last shows that a bucket with no versions had the bug too.
