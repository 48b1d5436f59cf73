# One copy of a put into a removed bucket

**The problem.** Machines that are restored with their memory [can take a put into a bucket that has been removed](bugs/an-old-disk-removes-a-recovered-bucket.md). If the partition had moved since,
and at most one present member had the put, it was swept away like a value whose delete was missed. A scene showed that on 24 seeds of 24.

## Options

Only the last was built now. The first had been tried, and the others fell to reasoning.

| | Why not |
|---|---|
| Any disk that is lost or turned back revives the bucket | One ordinary fault then undoes a removal. |
| Former members ask the members too, and two copies revive it | It does nothing for a last copy. And a missed delete during a drain would bring the bucket back. |
| Never sweep a value unless a peer shows its tombstone | A failed put has none, so it would stay for ever, and so would all tombstones while a disk is away. |
| **A disk revives it if it has gone back past a change of the members** | Chosen. |

## The rule

Every disk with such a put has gone back, which one that only missed a delete has not. If the members are still the same three, their partition mostly falls into doubt, and that revives the bucket already.
A change of members hid the put. There is no new message or format. Each part was switched off by itself, on 24 seeds of the scenes `they_keep_that_put_if_*`:

| Part | Without it |
|---|---|
| An old disk revives the bucket before it opens, if the partition was reseated after the object's birth (`Catalog::revive_reseated`) | The bucket is gone, on 24 seeds |
| But not if the disk raised its stamp after that reseating | One restored disk revives a bucket for a move of long ago, on 24 seeds of `an_earlier_move_does_not_have_one_member_revive_a_bucket` |
| Below the floor, such an object is handed over as disputed | The bucket comes back empty, on 24 seeds |
| Above the floor, a member gives it to the others too | It stays on one disk, and a read misses it on 19 seeds |
| A node checks its last report before it sweeps such an object | The bucket is gone, on 24 seeds |
| And before it forgets one as a former member | The bucket is gone, on 24 seeds |
| And before a serving disk raises its stamp | The bucket is gone, on 24 seeds |

## Wrong guesses

- **That the floor says nothing about any object of a revived bucket.** `a_value_that_was_deleted_below_the_floor_does_not_come_back_with_its_bucket` failed on 24 seeds. It now takes a reseating too.
- **That a cut from the registry would test the three checks.** That scene passed without them. It now holds back only the reading of reports.

## Cost

- A disk that is restored to before both a move and a bucket's deletes has the same bytes as one that took the put and then lost power. So that bucket comes back as `NAME-recovered-ID`, private and in doubt, and must be removed again.
  The same goes for an image from after the move, if the disk had not opened or finished a round since.
- One more read of the registry for each round, each finished hand-over, and each page with objects of a removed bucket. An old or lost disk makes one more scan for each removed bucket. None of it was timed.

## Limits

- **One form was left open.** It was a wrong guess that the same three members always fall into doubt. If two are restored once more, and catch up from the third before it has read its report, they do not, and it sweeps the put away (24 seeds of 24).
  It has been [closed since](what-the-fixes-of-restores-left.md).
- No flush count is kept for a lost disk, so nothing shows that it has gone back. It revives nothing by this rule, or a bucket would return with each disk that missed a delete and was replaced.
  It keeps the object until an operator replaces it, and its advice now says to export it first.
- A snapshot from after the node's last report is not noticed, which is [a stated limit](../docs/promises.md#where-a-wrong-answer-is-possible).
- A disk that has not gone back still sweeps a copy that no other member has. It can have the last one if it was cut off from before the removal, took the put with two that were restored, and outlives both their copies.
  That was found by reading. It looks like a disk with a failed put. It has been [partly fixed since](bugs/a-last-copy-in-a-removed-bucket-is-swept.md).
