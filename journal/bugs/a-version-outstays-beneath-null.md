# A version does not expire beneath a `null` version that keeps being replaced

Found by a tester of the fixes of expiry. **Open.**

**How it shows.** With versioning suspended and `NoncurrentDays` of 4, a version was still there after 22 days of daily puts.

**Cause.** Its days count from the version above it, and each put replaces that.

## What is left

All of it. `known_issue_a_version_stays_beneath_a_null_version_that_keeps_being_replaced`

The [note of a cover](a-version-outstays-its-rule.md) holds only while the version that it names exists, and nothing shows that one `null` version followed another with no gap.
Take two runs in which each pass finds a new `null` version. In the second a client deletes each by its id before the next put, so the version beneath was current again only yesterday. The put replaces the tombstone, and the delete's claim is soon dropped, so the disks come to hold the same.
The version must stay in the second run (`the_days_of_a_version_that_is_current_between_two_null_versions_begin_anew`). So with what is stored today, it stays in both.

A fix must store more. None has been built:

| Way | What it needs |
|---|---|
| A put carries the date since which its register has had a version | A new field in the votes and the entry. A failed put that shows weeks later must not bring an old date with it. |
| A delete of `null` by id marks the version beneath | A claim that writes two versions. |
| Each member notes when it last took such a delete | A flushed note on the path of deletes, which new members must inherit. |
