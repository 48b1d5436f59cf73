# The oracle counts flushes to see whether a mode was lost

Kind: the checks. Status: fixed. Found by: CI, on `cluster` seed 415876424349718, which also replays at commit 44cb5358.

**How it showed.** "A write went by a mode that the bucket was not in." Versioning was enabled at 8.6 s, and later the registry and every folder and drive were put back to 6 s. That is the first limit.

**Cause.** The excuse had two conditions. One asked whether faults had taken every record of the mode. The older one asked whether each drive had *gone back*, by its flush count, and had itself three exceptions.
A drive that had been rolled back before the change got a *higher* count from the last restore, and so had not gone back. That is inferred from the seed's faults, and the scene shows it.

**Fix.** The older condition is gone, with its exceptions for [drives that were down](the-oracle-expects-a-mode-of-a-drive-that-never-had-it.md), blank or added later. One rule is left: two drives had flushed the change when it was acknowledged, and faults took every record of it.
That is stricter in its first half, which was not asked before. It is wider for a drive that ran and was never told of the change, which no promise forbids.

**Test.** `a_mode_is_forgotten_if_a_drive_goes_forward_to_before_it` fails with the old oracle. `a_mode_that_one_drive_still_has_is_not_excused` still catches its planted fault.
