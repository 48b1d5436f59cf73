# Who gives way when a port runs short

A review from outside found that a stranger could use a node up cheaply. One request of 63 KB cost a second of processor time. Sixty-four slow forms took all the memory for uploads.
Unfinished heads from two addresses shut out new clients, and idle connections silenced the admin port. None of it was logged.

## Why the tests missed it

They showed that each limit holds, and never asked who is served while it does. One even demanded the fault: four uploads that had sent no byte had to get a fifth refused.
The rule against signing a header twice compared spellings, while the lookup ignores case, and the fuzzer looks for crashes and growth but not for time.
`tests/s3/attacks.py` now asks for an honest client to be served during each attack, from the attacker's own address and with the same key.

## What was measured

One node of three with default settings, so with a budget of 1 GiB; one run each. The honest client tries five puts of 100 bytes, once each.

| Attack | Before: served, peak memory | After |
|---|---|---|
| 600 puts that declare 3 MiB and send 1 KiB | 0, 40 MiB | 5, 48 MiB |
| 2,000 puts of 1 MiB that stop just short | 0, 1,659 MiB | 5, 1,176 MiB |
| 2,000 gets of 16 MiB that are never read | 0, 1,708 MiB | 5, 1,125 MiB |
| 8,300 heads of 60 KiB | 0, 1,101 MiB | 5, 291 MiB |

The request with 2,400 spellings of one header went from 990 ms of processor time to under 10.

The peaks are still up to 15% over the budget. Uploads that come one by one are charged what they take (450 MiB charged, 428 MiB of growth). In a burst, the allocator also keeps for a while what the
refused ones gave back, and each connection costs about 22 KiB that is bounded only by their number.

## Options

- **A low cap for each address or key.** Not built. A load balancer is one address, and an archive's users all hold URLs signed by one key, so any cap that stops an attack stops them too.
- **A least rate for every transfer.** Not built. It cuts off a slow phone while the node has room to spare.
- **Eviction when short**, which was chosen. It costs nothing until a limit is reached, and then needs one rule for connections, heads and bodies.

Closing simply the idlest loses to an attacker who reconnects, as the honest are then the oldest. Closing within the biggest address loses to many addresses with one connection each.
So the rank is a product of the wait, the key's holdings and the address's. These were reasoned, and are the cases in the tests of `clients/eviction.rs`.

The port for peers evicts only from an address with more than eight handshakes. When a thousand nodes start, [handshakes are slow](scaling-out.md), and evicting the oldest would let none finish.

Delaying *every* token from an address that has sent wrong ones would really slow a guesser, but would let one lock out an operator behind the same proxy. Only wrong ones are delayed.
A delayed request can be evicted, or the delay itself would fill the port.

## What went wrong on the way

The memory figures here are of the test's 600 attackers against a budget of 128 MiB.

| Guess | What the test showed | Change |
|---|---|---|
| Charging a get once its answer is ready is soon enough | 663 MiB. By then it has begun to read ahead. | Charge before the first piece is taken. |
| That was the cause | 614 MiB, a window for each attacker. The first window is read before any coordinator knows the object's size, and was in no budget at all. | The replica charges it: 153 to 185 MiB. |
| An upload holds the bytes that have come | 1.54 MiB for 1 MiB, because of the connection's read buffers. | Charge for two of those too. |
| Room that is allocated and not yet filled is free | 246 MiB. It is often memory that another upload has already touched. | Batches begin at 64 KiB and double: 160 to 224 MiB. |
| Charging exactly what is held is best | A crowd grows side by side, and most are refused late. | Charge four times what has come: 167 to 199 MiB in twelve runs. |

## The price

With default settings a node now carries 360 long puts or 300 long gets at once, where it took 512 or 341: the old charges were too low, and a part is now kept for small puts.
A small get adds a few unshared writes, a lock that nobody else takes and a reading of the clock. A small put has two atomic additions where it had a semaphore. This was not timed.

`cairn bench` from one address, with 200 clients of `archive` and then 4,000 of `thumbnails`, caused no eviction and no shortage.

## What it does not stop

An attacker who keeps opening gets of a long object, up to 500 a second, and reads none, is a flood as well as a hoard. We tried that twice from another address and twice from the honest client's own,
with the same key, on a node of two threads and a very busy machine. Each time the honest client put and got 30 objects of each size.

| Honest requests refused with `SlowDown`, of 60 | 1,000 bytes | 100 KiB | 4 MiB |
|---|--:|--:|--:|
| Attacker at another address | 0, 0 | 0, 0 | 5, 43 |
| Attacker at the same address | 1, 0 | 10, 4 | 15, 13 |

In the run with 43 the node was overloaded, and [admission control](../docs/overload.md) refuses long bodies first without asking whose they are. Making that fair is still to do.

## A second look

Two things were left above: memory went over its budget, and a flood got honest requests refused. The tests passed all the same. They allowed the node nearly twice its
budget, and they let the attackers fall still for a second and a half before the honest client came. Figures are one node's growth in MiB, from single runs on a very busy machine.

**Why honest requests were refused.** Every transfer was safe for a second, and a request that found no room was refused at once. So whoever filled the memory afresh each
second kept it. Sixty unread gets just before an honest put were enough. Now a client may pause only for as long as it has kept up, from 0.1 s to 1 s, and a request waits
its turn for memory. We did not simply shorten the second, which would cut off a phone in the middle of a long download. There is a queue for each address and key, since
with only one the honest would wait behind the flood. A get drops what it has opened while it waits.

**Why memory went over.** We had put it down to the allocator. That was one cause of four.

| Cause | Change |
|---|---|
| The whole budget went to heads and bodies, and connections came on top: 184 for 8,300 silent ones, with a budget of 128. | Connections have three sixteenths, which limits their number: 29. Bodies have ten, and two are spare. |
| A request went ahead when its victims had been told to close, and before they had. This was reasoned, and not measured alone. | It waits until their memory is back. |
| **A connection keeps its read buffers after an upload**, and the charge for them ended with the upload. 900 idle connections took 357. | The socket charges for its buffers, and lets them grow only when it can: 101 for 500 connections. |
| The allocator does not use freed memory again at once. With 80 for bodies, stalled uploads took 146, and 111 if it purged at once. | None. Purging after 20 or 100 ms did not help, and one such run took 336, which we cannot explain. |

Queueing alone made stalled uploads no better (178 against 171), because those who waited went on filling their read buffers. That is how we found the third cause.

| With the default budget of 1,024, and 2,000 attackers | Before | After |
|---|--:|--:|
| Puts of 1 MiB that stop just short | 1,226 | 902 |
| Gets of 16 MiB that are never read | 1,108 | 484 |

A test now demands less than the budget there, with no allowance. A budget of 128 is still exceeded (138 to 160 in bursts of uploads or gets), since the disks' buffers
and the allocator's regions do not shrink with it.

**The price.** A node carries 240 long puts or 200 long gets at once, where it took 360 or 300. A transfer that pauses for 0.1 s at its very start can be cut off while memory
is short. Nothing was timed.

**Still open.** Admission control is still not fair. The first 128 KiB of a get, or its first window if that is on the node's own disk, are in no budget while it waits for its quorum.
The buffers of TLS were not measured. And a flood of uploads that each stream a window and stop made honest puts fail, before and after, when the budget was 1,024 and the disks had only 256 MiB.
