# A failed put is handed over before the only copy of the claim that passed it over

Kind: wrong answer. Status: open. Found by: the author of commit e32367a4, by reading, and staged by a second reader.

**How it showed.** A put of a version fails, with one copy on a disk that then leaves. A conditional put finds it absent, and reaches that disk's successor. The registry, every folder and the three first members
go back to before both moves. After the rebuild, the first disk hands over before the second, and the failed put is current. In a bucket with no versions the same scene fails too, and the members then refuse the conditional put as the lower.

**Cause.** [A hand-over looks for a later claim](../a-failed-put-without-a-quorum.md#in-a-doubt-and-after-a-rebuild) only at the members. When the claim comes, all three have the put, which then looks acknowledged.

| Option | Outcome |
|---|---|
| Wait for the other former disks | The rebuilt map does not know of them, and two such disks would wait for each other. |
| Have the claim's disk dispute every older version that it lacks | It may only have missed an acknowledged one. Random runs would meet that, and the oracle allows no dispute of what two members have. |

Neither was built.

**Test.** `known_issue_a_failed_put_appears_if_it_is_handed_over_before_the_only_copy_of_the_claim`. In the other order, `a_failed_put_stays_hidden_if_it_is_handed_over_after_the_only_copy_of_the_claim` passes.
The scene checks the answer itself, as the oracle excuses it by limit 3: two machines that flushed the claim went back with the registry.
