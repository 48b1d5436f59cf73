# A failed put is handed over before the only copy of the claim that passed it over

Kind: wrong answer. Status: partly fixed. Found by: the author of commit e32367a4, by reading, and staged by a second reader.

**How it showed.** A put of a version fails, with one copy on a disk that then leaves. A conditional put finds it absent, and reaches that disk's successor. The registry, every folder and the three first members
go back to before both moves. After the rebuild, the first disk hands over before the second, and the failed put is current. In a bucket with no versions the same scene fails too, and the members then refuse the conditional put as the lower.

**Cause.** [A hand-over looks for a later claim](../a-failed-put-without-a-quorum.md#in-a-doubt-and-after-a-rebuild) only at the members. When the claim comes, all three have the put, which then looks acknowledged.

| Option | Outcome |
|---|---|
| Wait for the other former disks | The rebuilt map does not know of them, and two such disks would wait for each other. |
| Have the claim's disk dispute every older version that it lacks | It may only have missed an acknowledged one. Random runs would meet that, and the oracle allows no dispute of what two members have. |
| Ask every other disk for later claims first | It needs a new message, and a disk that does not serve cannot answer. |
| **Dispute a version that stands above a conditional put which began after its birth** | Chosen. A conditional put is placed above all that it finds, so this never meets an acknowledged version. That holds since [a put that is sent again is born anew](a-put-that-was-sent-again-looks-failed.md). |

**Fix.** From feature level 4, a disk that hands over young versions in a roll call then compares their name at the members, and has such versions disputed (`hand_over/covered.rs`). Every disk looks after it has given, so the last sees both writes.
Nothing is served before the roll call ends. It costs a scan at each member for each such name.

**Test.** `a_failed_put_stays_hidden_if_it_is_handed_over_before_the_only_copy_of_the_claim`, and the same in the other order.
The scene checks the answer itself, as the oracle excuses it by limit 3: two machines that flushed the claim went back with the registry.

## What is left

With no versions the two writes share a register. The members take the put, and then refuse the conditional write as the lower. That was found by running the same scene in such a bucket.
`known_issue_with_no_versions_a_failed_put_appears_if_it_is_handed_over_before_the_claim`

| Option | Outcome |
|---|---|
| Dispute the put | The answer would be an error, but the conditional write is still lost. |
| Write the conditional one again above the put, as disputed | It misses a put that is given just after the conditional write, by a disk that looked just before. |
| Have all forgotten disks give their conditional writes before any plain one | It should close the gap, but the roll call needs a second step in the map for it. |

None was built. So the oracle's excuse `TurnedBack` stays as it is.
