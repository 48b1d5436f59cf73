# A long get fails after 20 s if its source is cut off just as its key is overwritten

Kind: hang or crash. Status: fixed. Found by: a test in the simulator.

**How it showed.** At one seed of `no_request_through_the_other_nodes_fails_or_takes_a_second`, a get of three windows waited 20 s and failed, with one node at fault.

**Cause.** The get answered first, and only then asked the other members to hold its version. An overwrite in between left that version on the source alone.

**Fix.** The get waits until one standby holds it (`Body::is_too_late_for_standbys`). If it is gone from them, nothing has been shown yet, so the get starts over.

**Test.** `a_long_get_outlives_its_source_however_soon_the_key_is_overwritten`, in `crates/cluster/src/tests/gets.rs`. The test that expected the error now gets it only where no member would hold the version.

**Cost.** One more round trip before the first byte of a get of over a window; not timed. Both waits are bounded, so that a busy key stays readable: after three fresh starts, or 250 ms without an answer, the get depends on its source as before.

Attacked: only read, with standbys that lag, are silent or refuse, and with ranges and damaged objects. No wrong answer and no wait without a bound was found. A standby counts even if its copy has rotted unnoticed.
