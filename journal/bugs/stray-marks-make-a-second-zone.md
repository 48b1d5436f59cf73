# Stray marks in the list of hosts make a second zone of one rack

Kind: weaker placement. Status: fixed. Found by: a tester of exports and health.

**How it showed.** `cairn setup` took `rack-1#new`, `"rack-1"`, `rack-1,` and `rack-1` with U+00AD or U+200E for zones beside `rack-1`. One rack could get two copies of an object.

**Cause.** Any word was a zone, and the check for two spellings knows only case, blanks, dashes and Unicode forms.

**Fix.** `setup` refuses a new zone with such marks, and shows it escaped. To strip them would silently make one zone of `rack#1` and `rack#2`. Nodes that exist keep their zones, and new ones may join those.

**Where else it was sought.** `--set zone=` for a new node passes the same check. A zone that is later written into a node's file gets only the check for two spellings.

**Test.** `setup_makes_no_second_zone_of_stray_marks`.

**Cost.** `setup` begins no zone with a name such as `rack#1`.
