# Conditional writes, completions and aborts get 503 in a whole cluster with no fault

Kind: hang or crash. Status: fixed. Found by: the independent check of the promises, at commit 13e223f.

**How it showed.** Under load, a few such writes got 503 within a quarter of a second. No answer was wrong.

**Cause.** A proposer that is outbid cannot always tell whether its write happened. Three things outbid it, or ended its claim, with no fault:
1. Writers queued at the first member that they trusted. A coordinator that avoided a slow member went to another queue, and so ran beside the others.
2. A write on an absent key steps from the floor. A seal made it take a new ballot, the floor rose, and it found its own claim expired.
3. [A ballot of another key](conditional-writes-of-two-keys-collide.md).

**Fix.** A writer takes its turn at two members, in an order that all share, so any two writers meet in one queue. A proposer whose claim on an absent key has expired steps from the new floor, if that has not passed its first ballot: its write then cannot have been made and deleted unseen.

**Test.** `writers_that_avoid_different_members_still_take_turns`, `a_write_on_an_absent_key_succeeds_though_the_floor_rises_under_it`, and `no_write_that_reads_first_fails_in_a_whole_cluster`, which allows no error.

**Cost.** One more round trip and two more calls for each write that reads first, and no more flushes. Not timed. A writer can still be outbid, and get 503, if it is silent for 1.25 s or two members do not answer it in time.

Attacked: only read. `lift` was held against the floor and the horizon, and the two queues against deadlock. No fault was found.

In the model, leaving out `Rule::OnlyYoungClaimsAreLifted` is caught only with a second floor, as the tombstone must be forgotten first. With one, 181,453 states show nothing; with two seals, or a seal and `Expire`, it is found.
