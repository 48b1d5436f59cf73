# The flash cache does not serve objects whose parts are not multiples of 64 KiB

Kind: broken promise. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** With parts of 10,000,000 bytes, each later pass had 9 hits in 60 windows. With parts of 10 MiB it had 60.

**Cause.** After such a part, a window's first block starts before the window does. `Flash::offer` files it under that offset, which is the slot of the window before, and `find` looks under the start of the range.

**Fix.** A window is filed, and its uses are counted, under the range that it was read for. A record that 0.2.0 filed too early is dropped when it is next read, as it would keep the right one out. The cache in memory did not have the mistake.

**Test.** `an_object_whose_parts_end_within_blocks_is_served`, `a_window_that_an_earlier_release_filed_too_early_gives_way`.

**Cost.** None: no call, disk access or format changes.
