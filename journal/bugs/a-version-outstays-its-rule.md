# A version outstays its rule while newer ones expire sooner

Kind: broken promise. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** Small versions were to go after a day, and all after five. A large one beneath daily small ones was still there after 25 days.

**Cause.** `judge_noncurrent` counts an age from the nearest newer version that stays. That is always a recent one.

**Fix.** None was tried.

**Test.** `known_issue_a_version_outstays_its_rule_while_newer_ones_expire_sooner`.
