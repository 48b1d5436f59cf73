# The oracle misses a put under its first birth

Kind: a false alarm. Status: fixed. Found by: `cluster` seed 407248021894102, at commit bd64575e.

A put was sent again, and only one disk took it under its new birth. The other two came to hold it intact under its first. That one disk was then restored, dropped its copy, and copied theirs.
The oracle said that the members lacked it, since their version sorts lower by its birth.

It now takes a member that holds the same plain write for one that holds it, whatever the birth. If that member later drops its copy, that is checked in turn.
This has no scene, and why the disk dropped its copy was not traced. It may have taken it for a failed put, as in [the open part of another bug](a-put-that-was-sent-again-looks-failed.md#what-is-left).
