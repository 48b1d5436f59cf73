# Listings, and batches of deletes, take memory without bound

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

4,000 listings of a public bucket with long keys, sent with no key, or 800 DeleteObjects whose answers were not read, took a node beyond 2 GiB.

## Cause

Only the bytes of objects and the finished answers to gets were charged. Going through every operation showed what else was not:

- the pages of a listing, of ListParts, of a completion and of DeleteBucket, and longer pages over tombstones;
- parsed XML, in which 8 bytes can become hundreds, and the copies of a long head;
- the answer to a batch, and an error that repeats a parameter's name at several times its length;
- up to 64 KiB of a CORS rule in each answer to a page; a delimiter of any length, sent to every disk;
- the search for the parts of an upload that has ended.

## Fix

`s3/src/operations/footprint.rs` gives the most that a request may hold. That is charged before the operation begins, and then passes to its answer. Longer rounds of a listing
come out of a budget of their own, and are not made when it is spent. The other items have fixed limits.

Requests that each held their XML and waited for more could block each other until their time ran out. Those that wait now keep checking for that.

ListBuckets and GetBucketCors are still charged only once made. They are made in one step, so a thread holds one at a time.

Attacked: staged honest listings beside a slow download and a slow upload. As first built, 64 listings at once, even of nothing, had the download closed for memory that they never used, and 256 got some `SlowDown`.
Now such work takes turns within half of the memory for bodies (`port/src/clients/work.rs`), and 1,000 at once were all served with no transfer cut off. The footprints were only read, and are still estimates.
The cap on searches for parts has no test.

## Test

In `cairn/tests/s3/attacks.py`: `test_long_listings_are_asked_for_and_never_read` (with a budget of 128 MiB the node grew by 2,427 MiB before), `test_the_answers_to_batches_of_deletes_are_never_read`
(620 MiB before), `test_small_requests_ask_for_much` and `test_many_ordinary_listings_cut_no_slow_download_off`. Also `a_listing_over_tombstones_asks_for_longer_pages_only_while_there_is_memory_for_them`.

## Cost

The charge assumes the longest keys. By arithmetic, a node with default settings runs about 45 listings of 1,000 keys at once, and about 10 in a cluster of 1,800 disks, unless the prefix is a group.
More wait for up to 2 s, and then get `SlowDown`. While listings use all of their half, slow transfers have only the rest, which holds about 80 downloads. A CORS rule may expose 4 KiB of header names at most.
