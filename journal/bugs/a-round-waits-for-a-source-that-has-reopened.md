# A round waits for a source whose process has ended

Kind: hang or crash. Status: fixed. Found by: two scenes of clones.

**How it showed.** A round waited ten times `peer_timeout` for a source that had lost power, though the map showed that it had opened again.

**Cause.** Only the timeout ended a question.

**Fix.** The source's next opening ends it too, as its answer could no longer count.

**Test.** `a_round_does_not_wait_for_sources_that_have_opened_again`.

**Cost.** None that is known.
