# `cairn dev` formats a file that may have the last good copy

Kind: lost data. Status: fixed. Found by: a reading of the architecture against the code.

**How it showed.** In a scene, one disk misreads its superblocks for a while, and an object has rotted on the other two. A node with `format_unasked` erased the only good copy.

**Cause.** The members' copies were checked only if an operator had asked for the format, and not if the settings allowed it.

**Fix.** They are checked in both cases. Without an operator, a refusal is followed by further attempts.

**Test.** `a_node_that_formats_unasked_spares_the_last_good_copy`.

**Cost.** Such a node formats an unreadable file only after the other members have read their copies, and not while any member reports damage. Not measured.
