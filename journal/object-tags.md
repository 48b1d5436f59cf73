# Changing the tags of an object that never changes

*This design has been replaced: a change of tags is now a conditional write. [Why](bugs/a-failed-write-undoes-tags.md).*

S3 lets a client change an object's tags and nothing else of it. Our keys are registers with no leader, where the higher
version wins, so we have no way to say "write this only if the object is still that one". Yet setting tags must never
undo a put, bring back a deleted object, or change an ETag or a time. Gets and puts must not pay for it either.

We weighed four designs on paper and built the last. Nothing here was decided by timing.

| Design | Why not |
|---|---|
| Read the object, and put it again with the new tags. | That is an ordinary write with a new version. A put or delete between the read and the write is undone. |
| Write it again one *step* above its version, where nothing can come between. | This was our first choice, and the field was put there for such things. But two clients who tag at once both choose the same step, and equal versions must mean equal contents. So does a disk that voids a stray. Each replica would also have to rewrite or relink an object of up to 64 GiB. |
| One register of tags for each key, whose value names the object's version. | It cannot hurt the object, but it can lose tags. One client looks at the old object and is delayed; the key is put again and tagged; then the first client's write lands on top. |
| One register of tags for each *version* of the object. | A late write lands where nobody looks. It is as if it had come just before the put that replaced its object. |

Tags that come with a put stay in the object's own metadata, so that both appear at once. They follow the old record as an
annex, which a get does not decode. Deleting tags writes an empty set and no tombstone, or those of the put would show again.

## What it needed besides

**A sweep.** A put does not know that the object it replaces had tags, and asking would cost every put. So the sweep that
looks for orphaned parts looks for orphaned tags too. It asks its own disk first, and a quorum only before it deletes. That is one
lookup in the index for each object that was tagged after its put, every ten minutes. We have not measured it with millions.

**A second look.** A reader may see the old object, and then find no tags because the sweep has just taken them. So when it
finds none it checks that the object is still there. If not, the new object was put during this very request, and at that
moment had only its own tags. That is a true answer, and it means that overwrites cannot starve a reader or a copy.

**Strays.** When a failed put rots on one disk, the value before it is written again under a new version, which would
have orphaned its tags. We noticed this while reading that code for its use of `step`. The key of the tags therefore starts with the
object's time, which does not change. An object whose step is above zero takes the latest tags that have its time. Only there does a
clock matter: two puts of one key in the same millisecond, and then a stray, could give the second the tags of the first.

## What is missed

A get does not send `x-amz-tagging-count`. It would need the second register, and a count of the put's own tags could be wrong.
The cluster simulator does not set tags. The late writes and the stray are scripted in `crates/cluster/src/tests/tags.rs`.
