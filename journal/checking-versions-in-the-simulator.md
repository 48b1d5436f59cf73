# Checking versions in the simulator

An earlier study modelled versioning without rot, doubt, restores or real agreement. The shipped code had to meet those, under an oracle that knew only single registers.

## The checker

| Option | Outcome |
|---|---|
| The study's search over all orders | Not ported. It holds 64 requests, and a busy run has over 900. A wrong order of two puts may show only in the last listing. |
| Check each version as a register, with the existing oracle | Kept, as it applies the three limits write by write. Alone it cannot see a get that skips a version. |
| Search one stack for each name, in the order of the ids | Chosen, on top of that (`crates/model/src/versions`). |

The search takes reads as early as they fit, and drops a state that destroys what a later answer needs. Each shortcut only leaves orders out, so a mistake in one gives a false alarm.
400 generated histories of up to 600 requests, with a third of the writes failed, passed. Each failed once a version was taken from its last listing, and the shrunk failure named
that version. All 800 checks took 38 s of processor time.

A failure is shrunk to a few versions, and only those are traced through the drives. One to which a limit applied is left out from that moment. The register's own check goes on.

Tests choose whether a run has versions, and `cairn-sim` gives them to half of the seeds. A run without them draws no new dice.

## What it found

- **A wrong answer.** A later page of a listing called an old null version the latest, if a new one was put between its two reads. It showed in 1 of about 4,000 swarms.
- **A bucket that could never be removed.** A removed bucket that comes back after a rebuild stays in doubt, and a delete by id refused every doubt. It showed in about 1 of 4,000 runs.

Both are mended, and each has a scene. Two more things remain as they are.

- With drives that take 100 ms, a timeout of 500 ms and `behind_after` of 1 ms, a claim's own write marks a member behind, whose round then ends the claim's epoch. Of 101 deletes by id,
  sent two at a time, 10 succeeded, and one failed for two minutes. The finale now deletes one version at a time.
- A get that must look beneath a tombstone scans, and a scan waits for pending flushes. This was read in the code, and not measured.

## Each rule, left out

All 17 rules have a scene that passes on 24 seeds, and breaks a promise without its rule. Random runs are far weaker. With 45 s for each rule (`--without`), they caught `StepFromCurrent` after 7 runs,
`Nonce` after 10 and `ReserveByName` after 32, and none of the others in 110 to 180. The usual faults that make a put fail also stop the claims, so half of the runs now hold commits back by themselves.
Of six rules tried again, `NoResendAcrossModes` was caught after 65 runs, and the other five were not in 96 to 131.

Before the last two fixes about 9,400 `cluster` seeds with versions ran, with 4,000 swarms, 700 restores and 650 forks. The aim of 300,000 was not reached.
On a busy machine a core ran about 3 `cluster` seeds a second with versions, and 5.2 without.

## Wrong guesses

- The search applied a failed delete by id as soon as no *read* needed the version. An acknowledged delete or a failed conditional put may need it too. That gave over a dozen false alarms in 133 runs.
- The check that versions never go back read a drive's past again for each dropped version, at every look. One run took nine minutes. It now remembers, and clients keep about 48 versions.
- A change of mode was taken to be permanent. It is lost with the registry and every drive, which is the first limit of the promises.
