# A failed put is handed over before the only copy of the claim that passed it over

Kind: wrong answer. Status: fixed. Found by: the author of commit e32367a4, by reading, and staged by a second reader.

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

## With no versions

The two writes then share a register. The members took the put, and refused the conditional write as the lower.

| Option | Outcome |
|---|---|
| Dispute the put | The answer would be an error, but the conditional write is still lost. |
| Write the conditional one again above the put | It misses a put that is given just afterwards, and a second conditional write on a third disk would be lost beneath it. |
| Have all forgotten disks give their conditional writes first | The roll call would need a second step in the map, and members can lack a quorum with no roll call. |
| **Let the conditional write displace the put at each member** | Chosen. The order then makes no difference. |

**Fix.** From feature level 4, while a partition has no quorum:

- A member that is handed one of the two and has the other keeps the conditional write (`displaces`, in `wire/src/entry.rs`). Nothing is read meanwhile.
- A disk that has a young conditional write looks at the members once more after it has handed over, and gives it to those that have such a put.
- A disk that has left gives a young write that all lack only once every live member has answered, as it did with versions. The one that is away may have the only conditional write.

This drops a put from members, so it rests on [the sign being true](a-put-that-was-sent-again-looks-failed.md), which the model checks. The model has no partition without a quorum, so the order itself is only staged.

**Test.** `with_no_versions_a_failed_put_is_displaced_if_it_is_handed_over_before_the_claim` and `a_failed_put_is_not_handed_over_behind_the_back_of_the_one_member_that_has_the_claim`.

**The oracle** excused this by `TurnedBack`, as two machines that flushed the claim went back with the registry. It no longer does if the rebuild's roll call has a node that still holds the write (`the_oracle_does_not_excuse_it_if_it_is_not`).
That alone was not enough: its check of last copies took the put for the conditional write's successor, and once that was dropped another excuse applied. In a roll call it no longer does.
That check now lets members drop a put that nobody was told of, if that reached its second drive only after two had the conditional write, and one still has that.
