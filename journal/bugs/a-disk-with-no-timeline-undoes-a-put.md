# A disk with no timeline undoes a put, after the registry went back with its memory

Kind: lost data. Status: fixed. Found by: a reading of the fix for disks without a timeline.

**How it showed.** In simulation, disk A had a put of epoch 50, and no note after epoch 10. The registry and the other two went back to 10, took a put, and went on to 100. A returned, and its put replaced the later one.

**Cause.** [A's last epoch has no digest](../disks-without-a-timeline.md#what-is-left), so the map seemed to have passed it.

**The first fix.** Before such a disk opens or hands over, it looks up at the members what it wrote after its last note. In one history, a write's counter is above that of every acknowledged write before it.
So if the disk alone has a write that wins by its epoch and loses by its counter, it has diverged: it stays closed, and an operator exports it. To dispute only that write would have erased the later put.

**Where else it was sought.** Members, lost disks and second copies all pass through `admit_history`. After a rebuild, such a disk had diverged already.

**Test.** `a_disk_with_no_timeline_undoes_no_put_if_the_registry_went_back_with_its_memory`, which was an expected failure.

**Cost.** Nothing on a request's path. A disk of 0.1.0 that was not stopped cleanly makes one more pass over its index when it first opens, with those look-ups. That was not timed.
It can diverge for nothing, if it alone has a failed put from a slow clock, over a failed or long deleted one that a member still has.

## When its peers are away

Members that did not answer were not waited for, as in an upgrade all three may be waiting in the same way. The put was then undone after all.

Now the disk stays closed while two members of a partition are unheard, unless both are lost. Meanwhile it answers the look-ups of others that wait (`upkeep/disk/waiting.rs`), so any two of three open.
They ask with `LookUpAfter` and epoch zero, which 0.2.0 answers too. A new message would have to wait for level 3, which comes after the upgrade.

The tests are `a_disk_with_no_timeline_undoes_no_put_if_it_opens_while_its_peers_are_away`, which was an expected failure, `two_disks_with_no_timeline_answer_each_other_and_open_without_the_third` and `a_disk_with_no_timeline_opens_once_its_peers_are_declared_lost`.

It costs availability: such a disk that is alone serves no `possibly-stale` read, and hands nothing over, until an operator declares the others lost.

## Where the counters show nothing

- With versioning the two puts are in different registers, and a look-up compares one. This was found by reading.
- If the lost put came from a clock that was ahead, or the later one was conditional and so kept an old counter, the counters show nothing. [The proof](../disks-without-a-timeline.md#the-proof-for-the-run-of-that-test) covers the first.

So the counters are no longer looked at. The disk [diverges whenever it alone has such a write and a member has another](../disks-without-a-timeline.md#refusing-only-what-would-be-presumed), and in a bucket with versions whenever it alone has one.
The tests are `a_disk_with_no_timeline_undoes_no_put_if_its_own_came_from_a_clock_that_was_ahead`, which was an expected failure, `a_disk_with_no_timeline_and_a_failed_put_opens_on_the_word_that_nothing_was_restored`, and the table in `upkeep/disk/unproven.rs`.
