# Taking in a large body: where to hash it, and how much of it to hold

**The problem.** Every put needs an MD5, and most bring a SHA-256 and a CRC too. At about 2 µs a KiB,
hashing a megabyte where it is read would keep that thread from thumbnails for milliseconds. And no
node may grow by more than 128 MiB beyond its cache while 2 GB pass through it.

## Where to hash

Chosen by reasoning alone: the machine's load stayed between 50 and 150 on 32 cores, so no comparison
of latencies would have meant anything.

| Option | For | Against |
|---|---|---|
| Where it is read, yielding between blocks | No thread hop | Reading, hashing and sending one upload take turns on one core |
| Always on another thread | One path | Two hops for a thumbnail that takes 30 µs to hash |
| **In place up to 128 KiB, else on another thread, a batch behind** | Small puts never hop; the three stages overlap | Holds two batches |

Decoding `aws-chunked` goes with the hashing, since signed chunks need a SHA-256 of their own. There
are never more hashing threads than cores. [Later](large-objects-on-flash.md#one-large-object-again) decoding moved back to where the body is read, so that
bytes go on before they are hashed, and the hashing thread got a queue.

## How much is held

A 2,000,000,000-byte object, through boto3, on three nodes with 16 MiB of cache, so the limit is
144 MiB. The figures are each node's peak resident memory less what it started with, in MiB. The
first node takes the upload, the second serves the whole object and the third serves ranges.

| | First | Second | Third |
|---|---|---|---|
| One put, batches of 512 KiB | 23 | 25 | 20 |
| In parts, ten at a time, batches of 512 KiB (three runs) | 130, 121, 107 | 83, 70, 87 | 78, 78, 80 |
| the same, `MALLOC_ARENA_MAX=1` | 101 | 36 | 34 |
| the same, `MALLOC_MMAP_THRESHOLD_=131072` | 71 | 32 | 27 |
| the same, with mimalloc (two runs) | 124, 132 | 74, 71 | 70, 73 |
| **In parts, batches of 256 KiB** (two runs) | 104, 111 | 73, 71 | 69, 72 |

Ten parts at once came too near the limit. Some 50 MiB of each figure is memory that has been freed
and that the allocator keeps, as the two settings show. We guessed that mimalloc would keep less; it
did not, so it stayed out. Halving the batch left 30 MiB to spare. Growth follows the number of
uploads in flight, not their size.

## When that margin ran out

Later work for speed doubled the batch again, brought in mimalloc, and kept a pool of 32 MiB of disk buffers. Nobody measured this
again, and on an idle machine of 32 cores the test failed: the first node grew by 153 MiB. To tell bytes in use from bytes that the
allocator keeps, each step below was also run with `MIMALLOC_PURGE_DELAY=0`. The machine was busy, with 32 cores.

| In parts, ten at a time: the first node's growth in MiB | As it runs | Purging at once |
|---|---|---|
| Before | 114 | 77 |
| No pool; a batch is a copy; puts share a lead of 8 MiB beyond one window each | 97 | 61 |
| The store writes a window when it comes, and not when the next does | 90, 91 | 57 |
| No window each, batches of 256 KiB, and 4 MiB at a time to a flash disk | 62 to 80 in eight runs | 38 |
| **A lead of 4 MiB for each disk** (this node has one) | 51, 54, 61, 63, 65, 69 | |

On 2 cores, one step before the last, it was 42, 42 and 46. The other two nodes grow by 27 to 65 MiB, most of it while they serve the
object, and a 256 MiB chunk costs 27 MiB where 128 are allowed.

With the rest of that day's work in, seven more runs on 32 cores gave 61, 61, 68, 69, 74, 77 and 85, and one on 2 cores 45.

The first guess, that the pool was to blame, was worth little. What held the memory was **a lead for every put**: each could be three
windows ahead of its slowest replica, and one of three is always the slowest. A lead helps a lone put, and ten keep the disks busy
without one, so it now comes out of a budget for the node, and a put that gets none waits. A slow client gets none, since it would
keep it longest and needs it least.

The allocator makes a cliff of this. It takes large buffers from regions of 32 MiB, and once a moment's peak has opened a second one,
the threads spread over both and all of it stays resident. Purging after 0.1 s and not 4 s hardly helped (83 against 91).
