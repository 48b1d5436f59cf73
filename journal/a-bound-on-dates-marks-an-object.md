# A bound on dates marks an object, and never moves it

## The problem

A disk keeps the dates of 2,048 deleted objects by name, and one bound for the rest ([why](bugs/a-put-after-a-delete-is-dated-before-it.md)). A new object used to be dated after that bound, by 15 minutes at most, and a bound over 30 minutes ahead was dropped.
Three tests that were expected to fail showed the price: new bytes got 304, or another key was dated ahead and got 412. That entry proves that no *choice of date* is right in bounded room.
An earlier study pointed out that the harm is in the *answer*, and that an answer can be withheld.

## What was built

The bound is now the latest date that was crowded out, however wild. A new object keeps its true date. If the bound is later, the object carries it as its *date mark* (`Attributes::ambiguous_until_s`).
A client's date from the object's second to its mark may be that of an earlier object, so it tells nothing:

| Condition | Answer for such a date |
|---|---|
| `If-Modified-Since` on a get or a head | The object, as if it had changed |
| `If-Unmodified-Since`, both `x-amz-copy-source-if-*-since`, `x-amz-if-match-last-modified-time` and a batch's `LastModifiedTime` | 409 `AmbiguousDate`, which asks for the ETag |
| `If-Range` | The whole object, as for every date |

The study gave a copy's `if-modified-since` the answer of a get. But a needless get costs only time, and a needless copy overwrites its target, so that is an error too. The study had not noticed the conditional delete.
Overwrites and changes of tags inherit the mark, until the clocks have passed it. Gone are the following of a bound, its limit of 15 minutes, its freshness, and all that told wild dates from sound ones.

## The choices

**Where the mark is kept.** The study put it in the metadata beside the body. Then each overwrite would have to read that from the disk to inherit it. In the index, the voters have it at no cost.
It takes a third value of the byte that says whether there is a `tags_id`, so an unmarked object has the same bytes as before in the index, in a claim and in a message. Nothing is migrated. The high bits of the date would have been a fourth meaning hidden in an old field.

**Right clocks must mark nothing.** As the study had it, they would: once 2,048 objects are put and deleted on a disk in one second, its bound is the present second. An object marked so never gets a 304 for its own date.

| Option | With right clocks | |
|---|---|---|
| Mark whenever the bound is not earlier | Lasting marks under churn | Not built |
| Wait until the clocks have left a bound that is at most a second ahead | No marks, but under churn each new put waits up to 2 s | Built, as the last resort |
| Keep the names that are crowded out in memory, while their date is within 2 s of the clock | No marks and no waits, up to 16,384 more names a second on a disk | Built. The saved bound covers those names at once, so a restart loses nothing |

**What a delete of a marked object leaves.** My first design noted the mark in the table. Then clearing a wild bound could not last: every object made since is marked, and deleting any brings the bound back.
Noting nothing is wrong too. A member that missed the first delete has the old object overwritten by the marked one, and so forgets the date for good; a quorum of it and the member that never had the object then knows nothing.
So a member notes the date of what a marked object *replaces*, as it does before a tombstone. The tables then cover all that a mark stands for, and the mark itself is never noted.

**Clearing.** `cairn admin forget-future-dates` has every serving disk take all later dates for the present second. It clears the named dates too, or two disks with different wild ones would crowd them into a bound again when one takes on the other's table.
It says what it gives up, and asks. A setting in the map would reach absent disks too, but is a new mechanism for a rare repair: `status` names any disk that still has such a bound, and the command can be repeated.

## How it was checked

Each of these was taken out in turn, and a scene in `date_marks.rs` then failed: the mark, its inheritance, the wait, the names in memory, and the note of what a marked object replaces. Without the mark, boto3 got 304 for new bytes from real nodes.
A random scene steps the clocks, overflows the tables, and cuts off, restarts and wipes members. Its first oracle let two writes share a second if they *began* within 2 s, and 12 of 600 seeds failed.
In the one that was traced, the earlier put had waited 1.3 s for the clocks, and the two took effect 0.9 s apart, which is allowed. The oracle now counts one second from the earlier write's answer, and 1,500 seeds pass, those among them.

## Cost

- A marked object gets no 304 for its own date, and its entry in the index is about 8 bytes longer. It keeps the mark after `forget-future-dates`, until it is deleted.
- `Attributes` takes 40 bytes of memory, and took 32. Writing a marked object looks up one more key.
- `forget-future-dates` took 32 ms on 3 disks and 125 ms on 24, once each, on a busy machine. The cost to puts and deletes was not timed.
- `status` shows a bound only once the disk has read its table, at its first put or delete after a start.
- Live objects with wild dates refill the tables as they are deleted, so the command may be needed again.
- Commit d2576b7 dropped the wild dates that it crowded out. They stay unknown, like those of the release before it.
