# A scene counts on its dice to let a disk open

Kind: wrong test. Status: fixed. Found by: the full tests, after a change had shifted every run.

**How it showed.** `saved_digests_stay_true_through_crashes_stops_and_roll_backs_amid_writes` demanded that digests were restored at seven of thirteen starts. On seed 19 it was five.

**Cause.** The disk had opened only five times, and had restored them each time. The dice gave seven roll-backs, and pauses shorter than the 750 ms for which a node waits before it records one.

**Fix.** The same twelve rounds are followed by more until the disk has opened six times. Every opening, and the last start, must now restore the digests.

**Cost.** None.
