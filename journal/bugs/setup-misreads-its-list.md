# `setup` founds a cluster on misread addresses and columns

Kind: wrong answer. Status: fixed. Found by: the review of commit 13063706.

**How it showed.** `2001:db8::1:11` became port 11 of `2001:db8::1`. An empty cell of a spreadsheet made a name into a zone, and so did a line of `/etc/hosts`, or a blank before `:9100`.
In a node's file, `~/state`, `"a, b"` and `/dev/sd[b-e]` were valid as paths that do not exist.

**Cause.** Each host went to the standard library as `HOST:PORT` first, which splits at the last colon. Any word was a zone, and nothing showed what had been read.

**Fix.** Addresses are parsed as such, and only names reach the resolver. A new zone that looks like another column is refused, and `setup` prints each node's address, port and zone.
A path that is written as for a shell is refused unless it exists, since a node may already keep its state in a folder called `~`. For the same reason a blank at the edge of a zone or prefix is only a warning in `check-config`. A file that is not UTF-8 is refused with its line.

**Test.** `setup_shows_what_it_has_read_and_refuses_what_it_might_misread`, and those of `setup/hosts.rs`.

**What is left.** `10.0.1.11 alder` from `/etc/hosts` is a well-formed line with a zone. Only the printed list shows it.
