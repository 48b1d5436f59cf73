# A seal makes a listing read each stale key singly

Kind: slowness. Status: fixed. Found by: seed 14 of `a_listing_does_not_read_each_stale_key_singly`, once other changes had moved its timing.

**Cause.** A listing has a disk that is catching up copy a page's tombstones all at once. A new epoch refuses those copies, and the listing then read each of the keys by itself.

**Fix.** If more than 16 copies were refused that way, and a quarter of the timeout has not passed, the scan is taken once more. A partition that changes epoch during the scan itself still has its keys read singly.
