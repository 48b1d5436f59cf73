# An upload loses its parts after seven days, even while more arrive

Kind: lost data. Status: fixed. Found by: the review of commit 13063706.

**Cause.** `upload_lifetime` was seven days by default, counted from the upload's start. S3 deletes nothing without a rule.

**Fix.** It has no default. Each sweep adds up the uploads that are over seven days old, and `status` shows the sum. That is no warning, as it needs nobody's attention until room is short. To count from the last part was not chosen: it still deletes what was acknowledged, unasked.

**Test.** `an_upload_outlasts_a_year_and_status_shows_what_it_holds`.

**Cost.** Abandoned parts take room until a client or a rule aborts them.
