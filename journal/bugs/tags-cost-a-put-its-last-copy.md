# A change of tags costs a put its last good copy

Kind: lost data. Status: fixed. Found by: a tester of the core.

**How it showed.** Three disks flushed a put. Its tags were changed while C was stopped, and the copies on A and B rotted, or one rotted and the other was wiped.
C returned with the intact bytes, and wrote the record of a loss over them. Gets gave 500 for ever, on 20 keys of 20.

**Cause.** Since [another fix](a-failed-write-undoes-tags.md), a change of tags is a new version that links the bytes of the last. Only copies of the very same write could mend each other.

**Fix.** A version is mended with the blocks of any version whose bytes it has linked, and the other way round (`pieces::is_heir`). They may lie under the object's key, as its salvaged value, or as scraps.
Gets, repairs, rounds and hand-overs all ask for blocks in the one way. The metadata is never taken from another version. The sweep keeps the earlier version's scraps until it has read those blocks in the later one.

| A new version | Mended by the earlier one? | What shows that the bytes are the same |
|---|---|---|
| Other tags | yes | A later step of the same put, with the same ETag, size and millisecond. A conditional write with bytes of its own is now dated later than what it replaces, so even a collision of MD5 does not pass. |
| The value, written again above a failed write | yes | It is a step, and has the size and every attribute of the earlier one. |
| A copy onto itself, or a put of the same bytes | no | Nothing but the MD5. It has read its bytes and flushed them anew, so it is a put like any other, and the value before it is salvaged. |

If it is the new *metadata* that is lost in every copy, the tags are lost, and reading or changing them gives an error until the key is put again. Gets and heads are then served from the salvaged value, which differs in nothing else.

**Test.** `crates/sim/tests/cluster/tagged_objects.rs`. Against wrong bytes, `a_conditional_put_is_not_mended_with_other_bytes_that_have_its_etag_and_size`.

**Cost.** A conditional write may be dated a millisecond later. A member that is asked for a block which it lacks looks up two more keys.

**Limits.** Two writes of one key with *different* bytes of the same MD5 and size, dated in the same millisecond, can be taken for one another if an earlier release wrote them,
if a wrong clock and a busy key have pushed their date to its limit, or if both are plain puts and one is then written again above a failed write. That takes a collision made on purpose, and the loss of a block in every copy of the later write.

**Attacked** on real processes, with 296 keys in random chains of writes, rot and real MD5 collisions: no wrong bytes. By reading, `is_heir` is not transitive: a put that is written again above a failed write and then retagged is not mended from the original put.
