# Small puts time out in a surge onto full hard disks

Kind: errors. Status: partly fixed. Found by: the benchmark `hard-disks`.

**How it showed.** With the log on flash, a surge of small objects had up to 2,605 requests fail other than by `SlowDown`.

**Cause.** Gets left garbage collection too little time, and puts of up to 128 KiB were never shed. They waited for room until they timed out.

**Fix.** They are shed once commits pile up, and collection that writers wait for goes ahead of gets. [The journal](../what-the-flash-waited-for.md#small-puts-had-a-cliff) has each step's figures.

**Test.** `small_puts_that_full_disks_cannot_take_from_their_flash_are_told_to_slow_down`.

**Cost.** Gets are slower while writers wait for room: a p99 of 61 ms was seen.

## What is left

On other seeds up to 87 puts still time out, probably those that were let in just before room ran out: `known_issue_a_steep_surge_onto_full_hard_disks_times_out_some_puts`. Disks without flash shed no small puts at all, and were not tried.
