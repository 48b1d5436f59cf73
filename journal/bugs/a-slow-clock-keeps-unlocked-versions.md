# A clock that is behind keeps versions whose retention has ended

Kind: hang or crash. Status: fixed. Found by: a fresh seed.

**How it showed.** `lifecycle --versions always --seed 295326691607113` stuck on commit f84e09a5: a version did not expire, and nobody tried a claim for it. It was first put down to a change of the claims, which had only shifted the run.

**Cause.** To save a claim, the disk that proposes an expiry skipped versions that were locked by its own node's clock. That was 281 s behind. All else in the expiry went by the trusted time.

**Fix.** The short cut goes by the trusted time too. The node's other readings of its own clock were looked through, and none judges a lock or an age.

**Test.** `a_version_expires_after_its_lock_though_the_clock_of_its_proposer_is_behind`, which stuck on each of six seeds without the fix.

**Cost.** None.
