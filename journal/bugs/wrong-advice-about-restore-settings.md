# Two messages advise a `restore-settings` that cannot help

Kind: wrong advice. Status: fixed. Found by: a tester of the operator's tools.

## How it showed

Another cluster's file was refused with "it is safe to run this again". And `status` still said to run `restore-settings` after that had succeeded, if a rule on uploads was deleted between the images and `save-settings`.

## Cause

The command added those words to every error. The images remember that the bucket had a rule, and a file without one changes nothing there.

## Fix

The command first sends the file with no items, so a refusal of the whole file comes with only its own remedy.
The warning now says first to put or delete the rules, and that `restore-settings` ends it only if the file has rules. It still stands until the owner acts, which only keeps uploads for longer.

## Test

`saved_settings_undo_no_revocation_and_fit_no_other_cluster`. The warning's words have no test.

## Cost

One more call for each run of the command.
