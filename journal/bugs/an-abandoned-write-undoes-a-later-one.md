# A write whose sender has hung up undoes a later one

Kind: lost data. Status: partly fixed. Found by: a tester, with real clients behind nginx.

## How it showed

A node was paused. nginx timed out on a delete, closed the connection, and repeated it at another node. The client got 204, and put the key again. When the first node resumed,
it carried out the delete, and the put was gone: 15 keys of 15. With no fault, a copy of 600 MiB outlasted the proxy's timeout, and replaced a put that followed the 504.
A checker then showed it for puts, deletes, conditional deletes, tags and copies.

## Cause

A write was bounded only by its answer. The node never looked whether its client had left, and chose a fresh version however late it was.
The checks talk to nodes directly, and let a write with no answer take effect at any time.

## Fix

Each connection's task has a `Sender` (`cluster/src/sender.rs`), which asks the kernel whether the socket has had a FIN or a reset. That works under TLS, and behind bytes that are unread.
A write asks *after* each step that fixes its place, and gives up with 503 if its sender has left. If the sender was still there, whatever begins after the hang-up finds that place taken.

| What | When it asks |
|---|---|
| A put, copy, form, delete, part or new upload | After its version is reserved. For an object, again after each renewal in a new epoch, as a conditional write may have fenced it off |
| A conditional write, tags, a copy onto itself, a completion, an abort | Before each proposal, when it has its ballot and its version. Again if its version is lifted above a floor |
| A change of a bucket, or of a key's rights | In each try, after it has read the map that its swap depends on |
| Any other command of an operator's | Once, when it has read the map. It is then not left half done |

Nothing is dropped halfway. Each of these is a place where the write could already fail. A completion that gives up before its proposal leaves no claim, so its upload is open and can be completed again.
One that has passed that point goes on, and a repeat is told its result. Clearing up after an upload does not ask.

That alone did not cure a cut link: 10 keys of 15 were still lost. When it heals, the client's kernel sends the request again, and holds the FIN back until that is acknowledged, while the node's kernel
delays its acknowledgement to send it with the answer. So a write is now acknowledged at once (`TCP_QUICKACK`). On loopback, none of 45 keys was then lost. It stays a race between the FIN and the reservation.

## Test

`cluster/src/tests/hang_ups.rs` pauses a write at each of its steps, hangs up, and writes again. `a_write_whose_sender_has_hung_up_undoes_no_later_one` does it to a real process, with and without TLS.
`a_grant_that_was_abandoned_at_a_paused_node_does_not_follow_a_withdrawal` does it on the admin port.

## Cost

- Two system calls and one bare TCP segment for each write, and an uncontended lock for each use of a socket. It was not timed.
- A client that shuts down its sending side and then waits gets 503 for a write. A node cannot tell that from a close. Two functions in our own tests did so; no client that we test with does.
- A copy or a completion whose client always gives up before it has its version now never happens. Before, it happened unseen. Such a client needs a longer timeout.
- A put whose sender leaves during its reservation is a put that failed: until the key is written again or compared, its conditional writes and tags [need all three members](../../crates/cluster/README.md#conditional-writes).
  A second tester showed that the first fix did that for every abandoned put. So a write also asks before it reserves (`a_put_whose_sender_has_left_already_does_not_make_tags_need_every_member`).
- A removal of a bucket that is abandoned halfway leaves it closed, as a crash would, until the next write has waited and opened it.

## What is left

The node may have the request and not the hang-up. The FIN is lost or late, as when a cut link heals and the client is further away than the other nodes. Or a proxy answers 504 and keeps its connection open.
([The end of a TLS session](a-tls-hang-up-is-not-seen.md) has since been mended.) The write can then replace one that began after its client gave up. Test: `known_issue_a_write_whose_hang_up_has_not_arrived_undoes_a_later_one`.

No node can prevent that. Take two runs. In one, a client sends a delete, gives up, and then puts the key. In the other, the delete is slow and its client waits, while a second client with the same access key puts.
Until the FIN arrives, every node receives the same bytes at the same times in both. So a node that refuses the delete in the first refuses it in the second, and no wait is long enough, as a FIN can be later still.
It would have to refuse every write that another may have overtaken on the way, and a request does not say when it was sent: a signature's date is in whole seconds by the client's clock, may be 15 minutes off, and in a presigned URL may be a week old.
A deadline on that date would narrow the gap and not close it, and would refuse clients whose clocks S3 accepts. Only the client can close it, by sending `If-Match` or `If-None-Match`.

An operator's command that is abandoned after it has asked for its sender also went on. A tester paused a node within 4 ms of a `drain`, and in 38 tries of 300 the drain followed a later `undrain`.
Asking again only narrows that, since an `undrain` that found nothing to do made no change for the drain's swap to conflict with. So both commands now always append a delta, and ask for their sender in each try.
Test: `a_drain_that_is_abandoned_on_its_way_to_the_registry_does_not_follow_an_undrain`.
