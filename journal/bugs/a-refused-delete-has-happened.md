# A delete is told that its bucket does not exist, though it has deleted the object

Kind: wrong answer. Status: fixed. Found by: the independent check of the promises.

## How it showed

On real processes, with no fault, in about one race of 250. A `DeleteObject` was answered `404 NoSuchBucket`, and the `DeleteBucket` beside it `204`. By those answers, a bucket with an object in it was removed.

## Cause

The tombstone had been flushed by two members, so the bucket was empty and could go. The closing of the bucket ended the epoch before the third had answered, and the commit's second attempt found no bucket.
`SlowDown` was already held back once a commit had been sent, but in two places only, and `NoSuchBucket` in none.

## Fix

One function, `once_sent`, says what a write that may have taken effect is told: `ServiceUnavailable` in place of either error. It covers a commit that is sent again, every step of a claim from its proposal on, and the checks that follow a part.

## Test

`a_delete_that_has_emptied_its_bucket_is_not_told_that_there_was_none`, for plain and conditional deletes.
The steps after an abort's claim and after a part are tested in `multipart.rs`, by the two tests whose names end in `is_not_told_that_there_was_no_bucket`.

## Cost

A write that loses a race with the removal of its bucket may get a 503, and the 404 only when it is repeated.

Attacked, by reading: claims, tags, copies, batches of deletes and changes of buckets held.

## A put was too large, and was stored

Staged. One member flushes a put, the second is away, and the third is too small for it. The answer was `400 EntityTooLarge`, and a get then showed the put.
`once_sent` listed the errors to hold back. It now lists those that may be given, and this one becomes `507 InsufficientStorage`.

A conditional write or a completion still gets the 400, once its claim has been withdrawn. That costs one write and one round trip.
The tests are `a_put_that_one_member_has_flushed_is_refused_as_too_large_only_if_it_has_no_effect` and `a_completion_that_is_too_large_for_every_disk_is_refused_and_its_upload_stays_open`.

Attacked: it held. The first test fails if the claim is not withdrawn. A get or a conditional delete that meets such a put copies it, and is not itself refused as too large.

## A part was refused, and was in the object

**How it showed.** Staged. A part is written, a completion lists its ETag before it has been answered, and the part then finds its upload ended. It got `404 NoSuchUpload`, though it is in the object.

**Cause.** Nothing records which parts a completion used, so the part could not tell this from having come too late. A 503 for both was tried, but a part would then get that with no fault in the cluster.

**Fix.** A part is refused only before it is written, once it has settled the key's claim (`write_part` in `coordinator/multipart.rs`). If an ending overtakes it after that, it succeeds, as if it had come just before.
That order is untrue only if a completion has used other bytes that the part replaced. So a part that replaces another ETag or size holds a turn in the key's queue, and no ending overtakes it.
If it loses that turn through a fault and is overtaken, it gets a 503.

**Test.** In `multipart.rs`: `a_part_is_not_refused_if_a_completion_has_just_used_it`, `a_part_that_overlaps_an_ending_comes_wholly_before_it_or_wholly_after`,
`a_part_that_replaces_another_and_has_lost_its_turn_is_told_nothing_untrue` and `a_part_that_begins_after_the_object_has_been_shown_is_refused`.

**Cost.** Four more round trips for each part, with no flush. Parts of one key that replace other bytes are committed one at a time, until they have waited five seconds. No format changes.

Attacked, by a scene: of 100 parts that replaced others at once, on disks that take 50 ms, 56 got `SlowDown` with no fault. A part whose turn does not come in time now goes on as one that has lost it
(`many_parts_that_replace_others_at_once_all_succeed`). Such a crowd still keeps the key's other writers in the queue for up to five seconds.
By reading, a part that got 200 is erased only once its upload is seen to have ended. A completion that overtakes it uses other bytes only if it lists another part's ETag, or their MD5 and size are the same.
