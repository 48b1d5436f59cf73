# Who may do what

Until now every access key could do everything, and the S3 and admin ports spoke only plain HTTP. This is how rights, TLS and the
limits on clients were built, and what the tests showed. [docs/access.md](../docs/access.md) says how to use them.

## Checking a name is not enough

The obvious design checks the bucket's name in the guard, and leaves each operation to look that name up again, as they all did. I
dropped it on paper, for this attack. The owner of a bucket starts a batch delete and holds back its body. It deletes the bucket, somebody
else creates one of that name, and then the body arrives: the check was of one bucket and the delete is of another.

So the guard resolves the buckets itself and hands the operation a `Permit` that holds them. The function that found a bucket by name is gone
from the operations, and each row of the table of operations must state what it needs or it does not compile. Nine operations were added
on the same day, and got their checks from that column. For the same reason, grants are kept in the bucket's entry in the map, and go when it goes.
The attack is now a test.

A client also decides how long its body takes, so a key could have outlived its revocation by sending slowly. The permit is checked
again before a body is committed. A download is not interrupted; that would need a check for every window, and the key could read those bytes a moment earlier.

## Maps that lag

A node uses the rights in its own map at once, but asks the registry before it denies anything. Otherwise a client that creates a bucket
through one node and puts through another would sometimes get a 403, which no client retries. The price is that a denial is a 503 while
the registry is down, and that strangers can cause reads of the registry, one at a time for each node.

Revoking was harder. Most changes reach a node that has lost the registry because replicas refuse its old epoch, but a revocation changes
no partition. I considered fencing every partition at each revocation, as deleting a bucket does. That disturbs all requests in flight, and
still lets the first request through, however much later it comes, because the node finds out only after it has admitted it. Instead a node
that cannot reach the registry asks a peer for deltas every 2 s. With the registry cut off by the firewall, the key was refused 3.8 s after its revocation.

Later that day revocations began to be ratified, which tells every node once. Since then the test passes with the asking turned off, in
each of three partitions that I tried, so it shows that the key is refused but no longer why. I kept the asking, as nothing else promises a second call.

## What it costs

In a profile of three nodes under `thumbnails`, all of `Guard::admit` had 0.25% of the samples, the functions of permits and rights about 0.15%, and
every ordered-map lookup in the process, ours or not, about 0.2%. It replaced a copy of the secret and a lookup of the bucket.

With and without TLS, alternately, the nodes did 1,959, 2,010 and 2,207 operations a core-second against 1,794, 2,117 and 2,146. That
was the development build on a machine at a load of about 90, so it shows only that TLS's cost for small objects is lost in that noise. Large objects were not measured.

## Limits

The admin port had no limits at all, so it now uses the S3 port's listener. A head was bounded only by the connection's buffer, and is now 64 KiB.
One address could hold all 8,192 connections by sending heads slowly. I wanted to close the oldest connection that had proved no key, but a first upload that is still arriving
looks the same from the listener. A share for each address is cruder, and two addresses defeat it; the threat model says so.

## Can the tests fail?

The test of intruders tries each operation as eleven kinds of sender, on a private and on a public bucket, and checks that nothing changed. Then the
weakest sender that should be allowed does it, and the node's counter for that very operation must rise. I broke three things: no check of a
copy's source, no second check after a body, and an abort that needs only `read`. Each failed the test that is meant for it.

## Fuzzing

Neither fuzzer is guided by coverage. Both start from real traffic, because random bytes would end at a signature or a decoder, and both
draw their damage from fixed seeds in the test suite.

**The front door.** What boto3 sends for each operation is damaged, mostly before it is signed, and sent to a real node. In 300,000 requests, of which 23% still
succeeded, there was no panic, no hang and no 500. No node grew by more than 43 MiB, with the 4,000 buckets that each run of 100,000 leaves behind. That
was before tags, CORS and forms were added. With them, 100,000 more requests gave the same, and 40 MiB of growth.

**The node protocol.** The simulator damages 1 to 30% of the messages between nodes during its usual load and faults, under an allocator that is capped at 2 GiB. Just
under half of the damaged messages still decode. The framing below them has property tests of its own. I expected nothing, as only a holder of the cluster's secret can send such a
message. It found six ways to stop a node:

| A message with | Caused |
|---|---|
| The highest version counter | An overflow when the next put added one |
| A window at an offset near 2^64 | An overflow |
| A range that ends before it starts | An underflow |
| The right version but a larger size | A get that reopened the local copy for ever, without yielding its thread |
| An upload's key of no bytes | An index out of bounds, once in 60,000 seeds |
| An object of nearly 2^64 bytes, in a round | An overflow, once in 68,500 seeds |

All are fixed. The runs that crashed on allocations of up to 2^63 bytes looked like the worst find, but it was the simulator's own client, building the body that it expected.
The two long campaigns had 15 million damaged messages. In the second, 15 batches of 500 seeds ran out of their minute on the crowded machine, and were not run again on that code, so a
hang among them is not ruled out. After the last fix, 30,000 fresh seeds with 3.7 million damaged messages all finished, and found nothing. Since the last two finds were so rare, there are probably more.
