# One flipped bit in the last commit of the last current disk turns all its keys into errors

Kind: lost data. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

One member was behind and one destroyed. The third was killed, and one bit flipped in its last put. All 96 older keys then answered `PossiblyStale`.

## Cause

Recovery cut the log at a batch that was not whole and that no later one confirmed. The flush count fell below the node's note, so the disk counted as rolled back.

## Fix

Recovery is given the noted flush count. A batch up to it was durable, so it is kept if its records can be had, and only the object that was hit is damaged.
The last batch has no echo, so one flipped bit in its frame or its records is corrected by their checksums. A disk that has not reached the note is an old image, and is cut as before.

If a whole sector with those records is lost in the second before the next batch, nothing can tell which keys were written. The disk then counts as rolled back, as it must.

## Test

`a_flipped_bit_in_the_last_commit_of_the_only_current_disk_costs_no_other_key` (`sim/tests/cluster`), and
`a_flip_in_a_commit_whose_flush_was_noted_costs_at_most_the_object_that_it_hits` (`sim/tests/store`). One in eight random runs of the store gives it the note.

## Cost

None while serving. No format changes.

Attacked: only read. Nothing was found.
