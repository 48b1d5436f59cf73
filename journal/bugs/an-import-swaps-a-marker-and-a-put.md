# An import swaps a marker and the put that it raced, and `compare` calls equal sites different

Kind: wrong answer. Status: fixed. Found by: a tester of the promises, on real processes. It was in no release.

**How it showed.** A delete and a put of one key raced as a second ended, so the marker lay above a version with a later date. About one key in 160 of such races was hit.
`cairn import` wrote the two the other way round, and exited with 0. `cairn compare` called two equal sites different for good. A test of the second site failed once by it.

**Cause.** Some stores list a page's markers apart from its versions, so the reader of listings placed every marker by its date. It already knew that two puts can be dated the other way round, and not that a marker and a put can.

**Fix.** The page's order is kept if the store is Cairn, which every release shows by its owner's id. It is also kept for a key whose rows change kind more than once, as they then cannot have been listed apart.

**Test.** `a_marker_that_raced_a_put_keeps_its_place_whatever_its_date`, in `crates/transfer/src/listing.rs`.

**What is left.** From another store, a key whose markers all stand before or all after its versions is still ordered by dates. Its page would be the same if the store had listed them apart.

**Cost.** One more pass over each page. It was not timed.
