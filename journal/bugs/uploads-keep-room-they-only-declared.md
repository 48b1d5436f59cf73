# Uploads that trickle, stop or hang up keep room from everybody else

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

**How it showed.** With one presigned URL, 24 uploads declared up to 2 GiB each and then trickled. Other puts got 507 on empty disks. Uploads that hung up did the same for a minute, and so did a crowd that each sent one window and stopped.

**Cause.** The first window reserved the whole declared size, and any byte renewed the lease. After a hang-up, the release could overtake the first window, which then took a lease that nobody released.

**Fix.**
- The store reserves a client's body as it arrives (`Handle::stream`). Each window checks that the rest still fits. Copies between disks reserve all at once, as before.
- An upload that has not finished a window for 5 s is idle. What it holds counts as free, and is taken from it when the bytes of others need the room. Declaring a size evicts no upload.
- A replica remembers the last 4,096 releases of leases that it did not have, and refuses to grant those.

**Test.** The four tests of uploads in `crates/cluster/src/tests/slow_clients.rs`.

**Cost.** On a nearly full disk an upload can get 507 half way, and one slower than 200 KiB/s can get 503. An upload still reserves its checksums and its index entry at the start, some hundredths of a percent of its size.
A client that really sends bytes as fast as they are evicted fills the disks, as any client that may write can.

Attacked: read, and staged only an honest upload at 256 KiB/s beside 1,000 listings, which succeeded.
