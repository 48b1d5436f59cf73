# Lapses among many expiries stall the checker of versions

Kind: the checks. Status: fixed. Found by: `lifecycle` seed 504629774764718, at commit 1065c91b, which outlasted its 600 s.

**Cause.** One name had 2,600 steps, some 185 of them expiries that are never answered, and a limit had applied to several of its versions.
The oracle looks into a version's past only once a violation names it. With one lapse still unknown, the search had to try every order of those expiries to find that none fits.

**Fix.** In a run with lifecycle rules, the first lapse of a name has the oracle look into all its versions. It excuses the same writes from the same moments. The seed now passes, in 107 s on a busy machine.

**A wrong guess.** Three seeds of that campaign were first caught in the check of expiries, which looked into the same version again for each one beneath it. Remembering the answer took one from 50 s to between 6 and 11, and did not end this one.

**Left out.** Also to remember for how long a member has known a key as absent took this seed to 21 s. That code judges every simulation, and there was no time left to hunt with it.

**What is left.** Of 300 seeds there, one other took over 100 s. Two seeds of an earlier build, one "too tangled" and one too slow, pass today, but may no longer run the same history. `cluster` has no expiries.

**Test.** Only the seed.
