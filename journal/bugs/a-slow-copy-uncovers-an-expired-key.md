# A slow copy uncovers an expired key at the second site

Kind: a wrong answer at the second site. Status: partly fixed. Found by: [the model of the senders](../a-second-site.md), in one run of 200,000.

**How it showed.** The first copy of an old version is on its way when that version is deleted by id, and the key's marker and other versions expire at the first site. It lands on top of the marker's copy.
The first site then has nothing of the key, so no later errand covers it again. Nothing is lost at either site.

**Cause.** A sender covered an emptied key only if it had seen a marker on top, or had removed one. This one had last seen its own version on top.

| Option | Outcome |
|---|---|
| Cover every key of which the first site has nothing | Not built. It would mend what a dead sender has left too. But a delete by id would then hide the copy, and the second site's lifecycle rules would destroy it. |
| Cover it unless the errand is only for deletes by id | Not built. The record of a delete does not say whether it took a marker, and any errand may make another's write. |
| Cover a copy that stands above one of a later version | Not built. It misses a key with one version, and the ranks of two clusters do not compare after they have exchanged roles. |
| **A sender that has appended a copy, and next finds the key emptied, covers it** | Chosen. |

**Test.** `a_slow_copy_that_uncovers_an_expired_key_is_covered_again`. The model now demands a cover also where no copy had arrived when the key expired. With that it finds the bug in its usual 10,000 runs, and with the fix none of 400,000 fails. It still demands no cover in a run in which a sender has died.

**Cost.** A key whose versions are all deleted by id just as one is being copied gets a marker at the second site, which the first never had. Its copies stay beneath that.

## What is left

The key shows between the copy's landing and the cover. If the sender dies or gives up before it has looked again, the key may show until it is next written, or deleted there. The same goes for a sender's removal of a marker.
`known_issue_a_copy_that_outlasts_its_sender_uncovers_a_deleted_key_at_the_second_site`

With a plain put to another store, it shows whatever the other senders do:

1. A sender has sent all of the put of a key's first copy, and dies. In one run the request is lost. In the other it is held up, in the network or in that store, for as long as one likes.
2. Until it lands, every answer of the second site is the same in both. Meanwhile a client deletes the key.
3. S3 cannot recall a put, and has no condition that holds of an absent key and fails of one with a marker. So whatever the others send, the put becomes current when it lands. An upload in parts could be aborted, but has another ETag.
4. To refuse or hold up the client's delete until then is to do so for ever in the first run, for the death of one node. That breaks promise S. The wrong answer is the other store's, so Cairn has no request left to fail.

That it *stays* is a choice. Cairn could remember every such key and look at it again for ever, or cover all emptied keys as above. Either would only shorten the time.

**[This is no proof](../reading-two-proofs-and-two-checks.md) that it is unavoidable.** To keep the ETag is a choice too, and a second site that is a Cairn could refuse the late copy.

## A late marker

Any request that outlasts its sender lands on top, so a late marker hides what was copied meanwhile. A tester of the fix above showed that it widens this, in two runs of two on real processes: the cover is such a marker, and the key need never have had one.
It takes a delete by id during a copy, a cover that is held up until its sender gives up, and a new put.
`known_issue_a_marker_that_outlasts_its_sender_hides_a_live_key_at_the_second_site`

The fix stays. What it cures needed no failed request, and nothing mended it. This needs one, `compare` finds it, and the key's next write or a resync mends it.
