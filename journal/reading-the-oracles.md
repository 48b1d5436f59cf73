# Reading the oracles, and the tests that changed

**The problem.** A campaign that passes proves no more than its oracle demands, and a test that was rewritten along with the rules may have lost its teeth. So
somebody who wrote neither read both, at `ad27881`. Each gap was found by reasoning.
Line numbers are those of that commit. [What became of the gaps](#what-became-of-the-gaps-in-the-clusters-oracle) follows the list of them.

## The cluster's oracle

It should let a wrong answer pass only where one of the [three limits](../docs/promises.md#where-a-wrong-answer-is-possible) holds for that very write. At that
commit it lets more pass. Each of these can hide a wrong answer or a lost last copy. Paths are under `crates/sim/src/cluster`.

| Where | What is too wide | The smallest change |
|---|---|---|
| `oracle/history.rs` 202, 263 | A read of a version to which a limit has applied is left out for ever, even after a higher write was acknowledged. A 404 is put down to the highest old tombstone. A dropped tombstone that a put followed has no holders, so one silent roll-back excuses every later false 404 of that key. | Keep a read if a higher write, which still binds, was acknowledged before it began. |
| `oracle/limits.rs` 55, 153 | A limit is sought from when the write began. Before its first flush nobody holds it, so a write that spans a rebuild of the registry never binds. | Seek from `write.told`. |
| `oracle/limits.rs` 73 | `TurnedBack` needs only two unrecorded losses. The third disk may be in reach, and one of the two may be no member. | Demand two members on two machines, and that every holder was away. |
| `oracle/last_copy.rs` 152 | A disk that has left may be erased if a member had the entry at any time since, even one that the map now records as lost. | Pass over members that the eraser's last map has as lost or rolled back. |
| `truth.rs` 78, 99 | Any loss or delay of packets, as in five storms of six, puts every drive out of reach. A drive that goes out of reach later is backdated. | Ignore the weather, and note when each drive went. |
| `oracle/limits.rs` 93 | A node's word that a disk is lost outweighs an autopsy that finds the write, on any drive that was ever harmed. | Demand that the autopsy fails or is incomplete. |
| `oracle/limits.rs` 65, 84 | A damaged entry is a record, and does not stand in the way of the first limit. | Demand that no drive shows the version. |
| `oracle/last_copy.rs` 179 | A member that wrote on after any silent fault counts as holding everything. | Note what its running store had. |
| `oracle/last_copy.rs` 84, 97 | Damaged entries, and the value that is kept beside one, may be destroyed unchecked. | Check `Kind::Salvage` and damaged entries too. |
| `operator.rs` 70 | The operator wipes a disowned drive unread, and that counts as a fault. | Check its entries as for a format. |
| `oracle/flushed.rs` 37 | Any drive that was ever harmed counts as a flush, member or not. | Only members that wrote on after the harm. |
| `client/tags.rs` 38 | Tags are not checked for freshness. The audit does check that. | Enter them in the history. |

The check of marks makes up for the first of these in part, as it looks at the newest acknowledged write of each key.

These can hide only a needless error, or leave a second check to do the work:

- `oracle/errors.rs` takes "behind" from the map and not from the drives (87), and after a fork looks back over the whole run (82). It accepts a damaged version
  that no drive ever had intact (53).
- `finale.rs` 107 asks for the value before a spoiled put only if at most one drive was harmed.
- The operator lets every node format every drive, twice a second, so the finale does not show healing with no operator.
- Marks are not checked while the registry has forgotten (`oracle/marks.rs` 26). Versions may go back on any drive that was once harmed (`oracle/versions.rs` 69).
- A long past is compared at about 128 points, and a drive of over 64 MiB has none.

`was_passed_over` is sound: its entry never reached two drives, so no client was told of it.
It was too strict, though. A drive that was harmed in use counts as having flushed anything, which elsewhere is in Cairn's favour. Here it made a second holder of the failed write,
and three seeds failed at 03cd7bf (`cluster` 9455009303 and 9464006987, `swarm` 9466016060). Such a drive is now left out of the count if no answer has named the write. With that change applied there, all three pass.

### What became of the gaps in the cluster's oracle

All in the table are closed but two, and three were closed otherwise than it proposes.

- **Weather.** To ignore it would be wrong, since a node cannot tell a lost message from a peer that is down. A drive is now out of reach only while somebody may be waiting
  for a message of its node's that really was lost or held up, and only from then on.
- **Tags** are not in the history, because a request to set them does not say which object it met. `oracle/tags.rs` judges those whose object is known.
- **A member that wrote on after a fault** is now judged by its autopsy whenever that shows the last flush. Before, a cluster whose hand-over did not read the member's copy
  erased the last good one, and the oracle passed it. Now it fails that scene on 24 seeds of 24. Where the log is cut short the member is still believed: 4 times in 2,303 runs.
- **Still open:** damaged entries, and the value kept beside one, may be destroyed unchecked. Of the lesser gaps, only the damaged version that no drive ever had is closed.

In the first 188,000 runs under these checks, six failed. In one the operator wiped the last copy, on a drive whose id had been given out twice. In another a disk forgot its copy
though the only member's had rotted.

A second reader then went through five relaxations that had been made in haste. Each was needed, and each was wider than its reason.

| Relaxation | What it could hide | Now |
|---|---|---|
| A disk may drop what was replaced below the floor | It applied to disks that had never gone back. | A fault must have struck the drive. |
| A store may write over a medium that was slipped under it | It went by restarts of the node, but a store can be opened again without one, and then sees the entry. | The map must have no opening in between. |
| A member whose drive was wrecked cannot be checked | It counted as holding everything, even with its node down. | It holds what it had before the wreck, while its node runs. |
| An entry may vanish below the floor | Any live value could, on any drive. | Only a tombstone, a value that a settled tombstone replaced, or one on a drive that was harmed. |
| A node spoiled a copy only if that was once intact | A node that stored garbage from the start. | Any copy that it did not mark as damaged counts. |

Three seeds were the oracle's own fault. In 8185001462 a conditional write gave way to a tombstone that was born before it, and was dropped between two looks; that has no
scripted test. In 8423001359 and 8305003024 a later medium was slipped under a running store, which cannot see it.

### Runs that never ended

Eight processes of a campaign of 1.8 million runs never ended, and printed nothing. A search of their seeds found one, 8421001780, before the machine was needed for other work.
The finale asked every few milliseconds whether some uploads were beyond repair, and each answer took an autopsy of every state of every drive. Only 1,024 autopsies are kept, so
with more states than that a pass in order finds none of them. Keeping more would only move the limit, so what a state says of a key is now remembered. The seed had not ended
after 30 seconds, and then took 4. Each state also keeps a list of its keys, so that it needs no autopsy for any other; that gain was not measured.
Of the next 188,000 runs one lasted over 25 seconds. It ends after 33 even with those lists, as a key that lives long still costs an autopsy of each state. A run that takes 100 million steps fails, with autopsies counted. No count sees into the history's checker, so a campaign also names a run
that lasts too long by the clock.

### The other oracles

**The store's oracle** accepts no wrong byte. But under rot, two superblocks of four excuse any lost tail, and a disk that does not open or opens old
(`store/run.rs` 324, 334), though one superblock is enough. That can hide lost writes; the other two should have to be torn. One excused error in the scan after a
crash skips the reading of every key (384). Two hits on the index excuse `Unknown` for any key (`store/oracle.rs` 242).
[All three have since been narrowed](what-the-stores-oracle-excused.md#a-second-reading).

**The model** stopped at any second roll-back or declaration, whoever still had the write (`spec/src/checks.rs` 59). It now stops only if two disks have lost the newest write, or
if a node lags behind two declarations. Four searches beyond the old boundary, of 1.5 million states in all, found nothing.

**`docs/promises.md`** lists three limits. The second sentence of the third goes beyond a running node, to two that have restarted. The simulator cannot turn
memory back, so it grants that limit only in this wider form, and also for two flipped bits in last commits after a power cut. The page does not say that.

## The tests that changed since `8f6f3dc`

Most changes are renames. Those that demanded receipts, a merge on a timeout, the erasing of old disks, false readiness or a 501 for conditions were wrong under
the new rules, and their successors are as strict. Tests of tuning went with their mechanisms. These are weaker:

| Test | What was lost | What restores it |
|---|---|---|
| audit, `a_virtual_machine_is_reverted_*` | The load stops for the revert, and its processes are forked before the first probe. The wrong answers that were seen came in the first 20 ms. | `probe(rig, client, WITNESSES, [A, C], 1)` straight after `guest.revert()` |
| audit, `sixteen_clients_add_to_a_counter` | It also lost an episode that destroys nothing. | `episodes.disks_are_slow_and_their_nodes_are_killed` in `KILLS_AND_CUTS` |
| audit, `a_bit_flips_in_the_last_commit_*` | The wait for a late erasure, and most kinds of load. One bit in place of two was right. | `time.sleep(rig.rebuild_after_s)` before `expect_same_disks`, and `load.running(rig)` |
| `settings.py`, the idlest connection | Connections that are closed too early now pass. | `began = time.monotonic()` before they open, and `self.assertGreaterEqual(time.monotonic() - began, 5)` at the end |
| `settings.py`, uploads beyond the memory | Only a form is refused now, and no plain put. | Hold uploads that have sent their bytes, expect `SlowDown` for a put, and 200 once they end. |
| `scale.rs`, listings while epochs change | One partition of a first seat is marked, where any whole disk was. | Note `world.map().epoch()` before each listing, and assert that it has risen after. |
| audit, `doctored.py` | Keys with multipart uploads are no longer forged. | Pass over only the keys whose upload was completed twice or aborted. |

Those of the audit and the first of `settings.py` have been restored, and a second reader checked that. The second of `settings.py` was restored later. An upload that stalls is
closed to make room, so the test now holds the memory with uploads of five keys, none of which gives way to a key that would hold more.

`every_rule_is_needed` failed from 4f59638 to 275daa4, and nobody ran it. A member can now miss an acknowledged write only if it is on record as behind, and the
searches for two rules did not allow such a record. They now do, and no assertion has changed.

Two more are right by the rules, and worth knowing. In the model, a last survivor that is rolled back unnoticed used to give an error, and now gives a wrong
answer under the first limit: that is the price of promoting one that only crashed. And the cluster's seeds that once failed have drifted, so they no longer replay
their faults.

## The changes since `cc42845`

Somebody who wrote none of them read these, and asked of each whether the old check was wrong and what the new one can hide. But for the first row, the verdicts rest on reasoning: the seeds were not replayed.

| Change | Verdict |
|---|---|
| The store's oracle looks again at a hit on a batch | Needed, but it [took other bytes for frames](what-the-stores-oracle-excused.md#a-second-reading). Mended. |
| Superblocks and leaves; the freshness of tags, weather and wipes; the model's limits | Only stricter. |
| The search for an entry's arrival stops early | The same verdicts. |
| Versions are kept by disk and machine | Sound. |
| A doubt covers a write that was acknowledged before it | Sound. It only quiets the check of marks, and reads are still judged. |
| A later medium under a running store is out of reach | Sound. It counts only together with an operator's command. |
| A value may give way to a tombstone that the floor has passed | Needed. A tombstone on one drive is enough, which is wider than its reason, but the history and the check of last copies still judge the loss. |
| A disk is held to the losses on record when it asked for the map | Needed. If the only member with a copy is lost between that read and the flush, the last copy goes. No time bounds that, since a node may be paused. |
| A disk may go by a later write that a member had until an unrecorded roll-back | Sound. What it drops had been replaced on two drives. |
| A write that a member still awaits was told to nobody (two commits) | **Too wide.** It inferred that from a rule, so it would excuse a cluster that broke the rule. Now no answer in the history may have named the version either. This has no scene of its own. |
| A drive still hides a write after a second swap | Sound. It needs two harmed drives, as before. |
| A store that was opened later does not deny a flush | Needed. A harmed member that was opened again now counts as a flush, so such an acknowledgement goes unchecked, and is counted as that. |
| The limits apply to an upload's ending, and to tags that nobody read | Sound. Each needs a limit to hold for the very write. |
| The third limit needs two restored folders | Narrower. It is still granted if the registry was lost as well, and then covers the known fault of the next row. |
| A node that is restored together with the registry | **Outside the three limits**, and now counted as a known fault. The argument that it looks like a power cut holds. It was too wide, as one moment's absence of each holder was enough. Each must now be away between the round's question, less one timeout, and its record, and no other node with a drive that stayed in reach may have saved a later map. |
| The operator repeats commands, asks a node that runs, and cuts the power before judging a drive | Sound. The extra restart could hide a node that is stuck, but no wrong answer. |
| The operator names every living node in a rebuild, and gives up one that cannot join | As the manual says. So no random run shows what happens when a node is forgotten. |

**The wording of the limits** had grown twice. The second had come to include nodes that a rebuild knows nothing of, though nobody asks to give those up. The third had come to include
a machine that goes back to before its last report, if the registry does too. Both are now listed as known faults.

**The tests** that changed kept their assertions or gained some, and one threshold follows the code's. Scenes that need a silent loss now restore the folder with the drive, since a drive alone is noticed. One change is
weaker: six scenes and four tests of call counts now run only with `memory_snapshots = false`. They need that to reach their danger, but under the default nothing scripted plays those schedules,
or bounds the reservations of many writers.

## The changes since `a58ca23`

A further reader, who wrote none of them, asked the same two questions. The verdicts rest on reasoning, and no seed was replayed. In each case the old check was wrong, or too wide.

| Change | Verdict |
|---|---|
| `a58ca23`, what the store's oracle takes for a frame | Sound. A true frame that it failed to see would give a false alarm, and no excuse. |
| `03cd7bf` and `0f50d23`, a write that was told to nobody | **Too wide.** They ask whether an answer named the version, but parts were not in the history, so an acknowledged part passed for untold. Parts now count. Tags, uploads' records, a 404 and an unmet condition still name nothing. |
| `5eb0eab`, a harmed drive is no second holder | **Too wide** in one case. Whoever finishes a conditional write gives it a new `born`, so an answer could name the write and not match. It now matches. |
| `7b0df31`, a read lapses from its own time | Sound. A limit must still hold for that write, at or after the read. |
| `7b0df31`, an answer without a version lapses with any write that explains it | **Too wide, and left so.** It may have shown another of those writes, which still binds. None is below a version that was named before it began, so an acknowledged write is missed only if some later write has lapsed. To be exact, the oracle would have to be told which version the answer rested on. |
| `86d646f`, a removed bucket that has come back in doubt | **Too wide, and left so.** Writes that were acknowledged between its return and the doubt are no longer checked for marks or versions. The last read accepts any value, or damage. The check of last copies still covers them. |
| `839287a`, a replaced part or tags may be erased | Sound. A member overwrites them in the same way. |
| `0f13727`, the middle of a format | Sound, with no scene. A drive that does not open was never checked. |
| `a34d8a8`, two members were declared lost | **Too wide.** It held for the rest of the run, even once the key had three good copies again. It now ends there. |
| `a34d8a8`, a copy on a swapped medium | Needed. It excuses an error, though a restart of that node might have found the copy. |
| `bf88f11`, short absences and unwritable drives | Within the third limit. It also widens the first, as the list below says. |
| `79f564d`, a restore with the registry | Only narrower. If the round never asked after the holder, any absence since the opening still counts. |
| `4212b4a`, a slow read may rest on what a harmed drive said earlier | Needed. It stretches the second entry of the list below from the read's end to its whole span. |
| `9bee342`, a joining disk is no second member for a put that was passed over | Sound for a put that no answer named. It shares the gap of the tenth entry. |
| `d61c2b7`, the scene without room deletes only a tenth of its keys | The old load could make room, and then silence was right. The assertions and seeds are the same, and the old load still follows. |
| `bafff59`, a doubt may be accepted after a rebuild that lost a floor | Needed, but **too wide, and left so.** It covers every partition for the rest of the run, and is not counted, so it can hide a needless doubt. What the acceptance gives up is still judged by the second limit. |
| Scenes in `erasing.rs`, `accepting.rs`, `catalogs.rs` and `conditions.rs` | The same assertions. One pause moved to what is now the hand-over's last question. |

The three narrowings have no scenes of their own, and no campaign was run with them. The 68 neighbouring scenes pass.

Another reader, who wrote none of them, read the last changes and ran nothing.

| Change | Verdict |
|---|---|
| `8adc2e7`, two scenes of a lost floor | They only add checks. The first waits for `PossiblyStale`, and the history judges every answer before that. |
| `50ff092` and `e9103ad`, the cure that they test | No new fault was found. A deleted value can still return without a doubt in [two cases](buckets-on-the-disks.md#a-floor-that-only-the-map-remembered). The oracle has no excuse made for those, and no scene plays them. |
| `577e657`, tags that were swept with their object | Needed. It excuses only a read of no tags, and only if a limit applied to that object before a drive flushed their deletion. One drive is enough and no time bounds it, so it can hide a wrong sweep after the object has returned. |
| `095d017`, a peer that falls silent | Stricter. The old scene makes its assertion twice. |

## What the cluster's oracle excuses beyond the three limits

Some of these have since been [removed or narrowed](bugs/oracle-excuses.md).

Wrong answers:

1. **A machine is restored together with the registry** while the other holders are away. This is a known fault, and is counted. If two machines are, it is counted under the third limit, even if they went back to before their last reports.
2. **An answer that names no version** is let pass if any write that would explain it has lapsed. If two drives wrote on after harm during the request, that may be a write which no autopsy shows and no client sent.
3. **A damaged entry is no record** for the first limit if its member has been away since the write, however briefly. A restart counts, and so does a cut from any one node.
4. **A disk that its node reports as failed or blank** after a fault counts as having lost the write, even if an autopsy finds it.
5. **A disk that was declared lost while in reach** counts as given up if it goes out of reach at any later time.
6. **A write that has lapsed** need not bind again when it comes back and is read. Nor need its tags come back, if they were swept meanwhile.

Destroyed copies:

7. Damaged entries, the value that is kept beside one, and everything on a drive that does not open are not checked.
8. A hand-over counts if a member had the copy at any time since the disk left, unless that member's loss was on record when the disk last asked for the map. A member whose log is cut short by rot is believed.
9. A value may go once a later delete has reached two drives, even if they have lost that since. A part, tags, an upload's record, or an object below the floor on a harmed drive may go for a later write that has rotted.
   Two drives that write on after harm count as having flushed anything.
10. A write on two drives may go if no answer named it, and it is below the floor and cannot have had its quorum, or was passed over by a conditional write. A 404 or an unmet condition may have shown it, and tags and uploads' records are never named.
11. A running store may write over what a fault slipped under it. A key whose last good copy is there is given up.
12. The value before a spoiled put need not be kept if two drives were harmed, or two members were declared lost and the key has not had three copies since.
13. A removed bucket's entries may go. If it comes back in doubt, it is removed again without its values being compared.

## A second reading of the changes since 13e223f

By somebody who wrote none of them. The three that were weaker have been mended.

| Change | Verdict |
|---|---|
| Tags in the object's metadata: a get | **Weaker.** It compared the whole metadata, and had come to ignore the tags in it. Every get is now a reading of tags too. |
| The same: the last look at the drives | **Weaker.** Copies could differ in their tags. They must be alike again. |
| `b8ea678`, tags that are acknowledged with no write | It restores a check, but **a lapse of any older write excused it**. Now only one above the object does. |
| `tags.rs` otherwise; `history.rs` | Stricter. Two excuses are gone, and with them the only callers of what `history.rs` lost. |
| `flushed.rs`, `limits.rs`, `errors.rs`, the autopsy | Stricter. |
| `marks.rs` | One excuse is gone. A tombstone below the horizon now counts as absence, as it does for the replica. |
| `versions.rs` | As strict. It already forgot the marks of a disk that shows nothing. What that disk drops is left to `last_copy.rs`. |
| `last_copy.rs` | Stricter about hand-overs. `had_lapsed_when_passed_over` is a new excuse, which is needed and is not counted. It asks for a limit first, and for the conditional write on two drives. |
| `01533ab`, a stream that outlives an overwrite; `f7f64d7`, a newer map of another history | Stricter. |
| `cccdefc`, `08e8e6e`, `5f62982` | They only add tests. |
| `5e7b869`, scenes that wait before they accept survivors | The same assertions, in the guide's order. They no longer try an early `accept-survivors`, which has to be repeated. |
| `70c47bb`, an operator trusts a restored registry | Stricter. The tests make a second history again, and ask for the exact complaint. |

## A second reading of the changes since 70c47bb

Again by somebody who wrote none of them. "Read" means that nothing was run to test the verdict.

| Change | Verdict |
|---|---|
| A scene was given a lease of 60 s | **It hid a hang.** The scene has its short lease again, and [Cairn is mended](bugs/a-restored-disk-waits-for-itself.md). |
| `last_copy.rs`, a harmed drive is no second holder of a value that nobody was told of | Sound. [Two planted losses](bugs/oracle-excuses.md#test) are caught. |
| `ea8db28`, narrower excuses | Stricter (read). Its one loosening, that a write does not bind a read of itself under another `born`, is right. |
| `4f3385e` | It adds a scene, and changes no oracle. |
| `9e8a5c1`, a scenario of the audit may end in a doubt | [The old one was wrong](bugs/an-audit-scenario-forbids-a-right-doubt.md) (read). The judge takes no notice of the acceptance, so every write must still be served. |
| `versions.rs`, a version may go back to a disputed one | Needed (read). The floor must have passed what was dropped, and a disputed value is not served. |
| `errors.rs`, a disputed key may be given up | Needed (read), but **not counted**. After a second history it covers even the last write that was acknowledged. The drives keep that write until the operator gives it up. |
| The same, since | Both cases are counted. The last acknowledged write is excused only if the registry was lost between that write and the rise of the floor. |
| `9f5437e`, `errors.rs` and the audit's scenario | Stricter (read). Each only adds a condition to an excuse. |
| `9f5437e`, `versions.rs` | Stricter (read). A disputed version needs a rebuild, and its top bit no longer puts it above every floor. |
| The model's bounds for `Horizon` | As strict. They hold with the rule and fail without it, and the former bounds are still searched. But the same commit **moved a search of withdrawals across a seal out of CI**. It is back. |
| `alone_after` of 0.75 s in scripts | It hides no fault. With 2 s, two scenes fail by their own timing: one misses its danger, and one looks too seldom to see a mark that lasts 0.1 s. Random runs draw both values. |
| The rotten claim's test, no longer expected to fail | It had come to add a part before it repeats the completion. The repeat with nothing before it is tested again. |
| The other tests that changed | The same limits, seeds and assertions, or stricter ones (read). |
