# Rare seeds, and what they cost

CI draws 96,000 `store` seeds and 43,520 `cluster` seeds afresh, so a fault that one seed in 136,000 meets fails half of its runs. One did, and held back small extents, versioning and lone reads together.
Fixing CI's seeds would have hidden the fault, and was not done.

| Seed | What failed | Whose fault | Now |
|---|---|---|---|
| `store` 555553337731835 | A put got a needless `Full` | The store's | [Copies wait for their records on every disk](attacking-small-extents.md) |
| `store` 410474741836940 | A key gave `Unknown`, with no excuse | The oracle's | It counts every extent that a hit runs over |
| `cluster` 506062479128434, at 46b4e6e8 | A history of versions was too tangled to check | The checker's | It passes over orders that cannot matter |
| `cluster` 523194906605798, at 2dacc4fa | A settled key was not served from one copy | The oracle's | Its two periods begin when the storm's last stall has ended |
| `cluster --versions always` 536590448813907 | Two deletes by id each said that they had found one marker | The cluster's | The delete of a disputed marker does not say what it found |
| `lifecycle --versions always --locks never` 58, at 4ff45f50 | A version was said to have expired early | The oracle's | Only a tombstone that follows the version's own entry can be an expiry |
| `cluster` 301023246064482, at 232d6a0c | A former member dropped the only copy of a version | The oracle's | A put that is still under way may send it anew |
| `cluster` 374352566501593, at 8203378f | A disk dropped a tombstone while a member had the value beneath it | The oracle's | A tombstone that a fault brought back need not end a dispute |

**The tombstone that came back.** The members had dropped it long before. An old disk then revived the value, which was disputed, and a new member copied the dispute. Another restore brought the tombstone back, and its disk dropped it again.
The value stayed disputed, as it was before that restore, so no read showed it. The oracle had allowed a revived value only on a harmed drive.
The first fix excused any drive that had ever been spoilt. Its reader saw that this would hide the early drop of a fresh delete, so a fault must now have brought back this very tombstone.

**The put that was sent anew.** Its node had stalled, with one copy on a disk that then left the partition. That disk dropped the copy, as a later claim had passed it over. The put went on, reached all three members, and only then answered.
The oracle now allows that, but only if two further drives flush the version after the drop and before the first answer that names it.

**The version that had not expired.** All three disks had gone back to before it, and an operator had given it up. A sweep later ended the claim of its put with a tombstone, which the oracle took for an expiry.

**The marker.** An old disk brought back a marker that had been deleted, and it was rightly disputed, so no read showed it. But its second delete answered with `x-amz-delete-marker: true`.

**The stall.** The storm stalls tasks for up to 2 s. It begins no stall once it is over, but one under way went on through both periods of 300 ms, so that disk settled nothing. A node that is stopped for all of that time was never promised to have settled its keys.

**The store's oracle.** The elevator joins neighbouring writes, so one request can now run through three tiny extents. Such a write was misdirected over a whole extent of the index, and so over both copies of each leaf in it.
The oracle looked only at a hit's first and last byte, which lay in other extents. The rule for what excuses a lost index is the same as before.

**The checker.** In that run about 30 requests for one name waited together for several seconds. The search tried every subset of two kinds of step: deletes of the null version that had found nothing, and puts of it that no answer had shown.
It now takes the first kind as soon as it fits, and the second just before the null version is replaced anyway, unless either would end a failed write. That took the search from over 300,000 states to 9,569.
That was not the end of it: seed 512966643791363, at 42baf35b, had 19 deletes by id waiting together. So a delete of a version that no other step needs is taken at once too, as is a change of tags that no other races. That history now takes 9 ms.
These only leave orders out, so none can make a wrong history pass. Calling an undecided history good was the other way, and would have.
