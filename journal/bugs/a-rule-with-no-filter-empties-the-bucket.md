# A lifecycle rule with no filter expires the whole bucket

Kind: lost data. Status: fixed. Found by: a tester of clients.

**How it showed.** The JavaScript SDK drops a field that it does not know, so `filter` for `Filter` sent a rule with none. It got 200, and objects outside its prefix were deleted for good.

**Cause.** A rule with neither `Filter` nor `Prefix`, or with an empty `And`, was read as one for every object.

**Fix.** Both get `MalformedXML`. Such rules that are stored already go on as they were, and read back with an empty `Prefix` or `Filter`.

**Test.** Two rows of the refused rules in `crates/cairn/tests/s3/lifecycle.py`.

**Cost.** A rule for every object must say so.
