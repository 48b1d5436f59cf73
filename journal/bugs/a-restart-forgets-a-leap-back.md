# A restart between two leaps back ends a retention early

Kind: lost data. Status: fixed. Found by: a tester of the fixes for clocks.

**How it showed.** Two of three clocks went back two years for 70 seconds, and returned. The node with the right clock restarted, and they leapt back again.
Writes through that node got a default retention that had ended a year before.

**Cause.** The count of the time follows clocks that go back, and stays there for a day after they return. [The time that they left](clocks-that-leap-back.md) was kept beside it, in memory only. A restart made it anew from the count.

**Fix.** That time, and how long it still holds, are now part of the count, and so are saved with it. A restart neither forgets it nor gives it a new day. No release has the file `time`, so its format simply changed.

**Where else it was sought.** The only other thing that a node remembers of the time is its last reading of the clocks. After a restart it takes its own clock for that, and holds it against the saved time too.

**Test.** The two scenes whose names end in `restarts_between_two_leaps_back`, which fail if the time is made from the count again.

**Cost.** No call, and about 15 more bytes in a file that is saved once a minute. A put takes one short lock, as before.
Like the count, the time stands still from the last save until the node is back, so dates in the second leap are early by that much.
