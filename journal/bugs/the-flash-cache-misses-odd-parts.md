# The flash cache does not serve objects whose parts are not multiples of 64 KiB

Kind: broken promise. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** With parts of 10,000,000 bytes, each later pass had 9 hits in 60 windows. With parts of 10 MiB it had 60.

**Cause.** By reading: after such a part, a window's first block starts before the window does. `Flash::offer` files it under that offset, which is the slot of the window before, and `find` looks under the start of the range.

**Fix.** None was tried. A window should be filed under the range that it was read for.

**Test.** `known_issue_the_flash_cache_does_not_serve_an_object_with_odd_parts`.
