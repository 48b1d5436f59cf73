# The oracle misses a put under its first birth

Kind: the oracle's, as far as was traced. Status: fixed. Found by: `cluster` seed 407248021894102, at commit bd64575e.

A put was sent again, and only one disk took it under its new birth. The other two came to hold it intact under its first. That one disk was then restored, dropped its copy, and copied theirs.
The oracle said that the members lacked it, since their version sorts lower by its birth.

It now takes a member that holds the same plain put, equally disputed, for one that holds it, whatever the birth. A second reader asked for the dispute and for leaving tombstones out.
That reader also warns that the first birth may look failed, so a later drop of those copies is excused more easily, and only the history would show it.

Just before the drop, the disk asked both members for that version and for the key's others. Both showed it, and a claim of a later epoch. So it seems to have taken its own birth for a failed put,
as in [the open part of another bug](a-put-that-was-sent-again-looks-failed.md#what-is-left). No bytes were lost here. This has no scene yet.
