# A listing shows a new part, and the object is then made of the old one

Kind: wrong answer. Status: fixed. Found by: the independent check of the promises.

## How it showed

On real processes, 12 times of 12. A completion fails, and so does a new upload of one part. `ListParts` shows the new part. A completion that names it is told `NoSuchUpload`, and the object has the old bytes.

## Cause

The first completion's claim had been chosen and not finished. A part settles that claim before it is acknowledged, but one that fails never gets so far, and a listing showed it all the same.

## Fix

The rule is now for whatever tells a client of a part. A listing that has found parts settles the claim, and only then reads whether the upload is open.

## Test

`a_completion_that_has_failed_does_not_undo_a_part_that_has_been_listed`, for each moment at which the completion can fail.

## Cost

`ListParts` takes two more round trips. The first in an epoch, or after a claim, also waits its turn and writes a tombstone, so it fails where writes do.

Attacked: a completion that states checksums or a size is checked against the parts before it takes its turn. So a repeat of the failed completion was told `InvalidPart`, and that completion took effect all the same.
Such a refusal now settles the claim first. `a_failed_completion_does_not_undo_a_part_for_which_its_repeat_was_refused`, on real processes.

Second reading: `confirm_parts` held, by reading only. It can only turn one refusal into another.
