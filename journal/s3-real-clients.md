# What real clients found in the front door

The front door compiled and passed its own tests before any client had touched it. Then:

| Found by | What | Fix |
|---|---|---|
| `aws s3 sync` of a folder with an empty file in it | The next upload hung for a minute, and then failed for want of an ETag. The CLI sends `Expect: 100-continue` even with no body, hyper answers `200` at once, and the CLI's own copy of botocore then reuses that status line for the connection's next answer. | Close the connection after such a request. |
| boto3, deleting a key with a carriage return | The batch's answer named another key: `s3s` writes the character bare, and XML parsers turn it into a line feed. | Escape it in every XML answer. |
| `s3s-e2e` | User metadata that is not ASCII came back raw, where S3 encodes it. | Encode it too. |
| The 2 GB put, on disks of 3 GiB | `EntityTooLarge`, twenty minutes after it had passed. The default extent had been halved to 2 MiB, which halves both a chunk and the number of chunks that an object may have: 1 GiB in all. | A disk of 2 GB or more gets extents of at least 4 MiB. |
| Reading our own code again | A request that listed one 100 KiB header 50,000 times as signed would have had 5 GB hashed before its signature was found wrong. It needed only an access key's id, which every presigned URL shows. | Signed headers must be in order, once each. |

The first took three tries to pin down in a test. One written with boto3 passed without the fix: its
newer botocore no longer has the fault. One written with the CLI also passed without the fix, after a
minute's hang. The test now looks at the header on the wire. Running the first two against the
unfixed code is the only reason that we know they were worthless.

Two of the first failures were the tests' own. The "wrong" CRC of zero is the right one for an empty
body. And with `awscrt` installed boto3 presigns with another clock than the one the test had moved,
so the "expired" URL was fresh.

5,000 random mixtures of methods, parameters and headers, all correctly signed, found nothing. Nor
did one session each with the JavaScript SDK, MinIO's Python client, s3cmd and rclone. rclone does log
an error when it purges a bucket, because GetBucketVersioning is not built, and then carries on.

## Putting the other clients into the tests

rclone, restic, s3cmd, the JavaScript SDK and `s3s-e2e` now run with the rest. None of them found a fault in the front door.

Building `s3s-e2e` is what costs: all the installs together took 103 s and 6.4 minutes of processor time from nothing, with eight jobs on a
busy machine, and all but that build were done well before. So `cargo xtask test` installs while it compiles the tests. Debian's Node.js is too old for the
JavaScript SDK, so it comes from PyPI, where it can be pinned.

## What an object remembers of its parts

A get by part number needs the parts' sizes, and S3 also gives each part's checksum. We first kept up to 1,000 checksums in the metadata. Then
we saw in the store that the index has a copy of a large object's metadata only up to 256 bytes, and that beyond it a get pays another seek. boto3 sends
a CRC with each part by default, so every object of more than about 30 parts would have paid. Now parts of equal size are stored once, and
checksums only for up to 16 parts. The checksum of the whole is always kept.

## Forms do not say how long their file is

A put must know its length before it begins, because replicas set room aside. A browser's form gives only the length of the whole body, and fields may
follow the file: Amazon's own example has a submit button there. `s3s` holds the whole file in memory. We could have staged it as an upload of two
parts, one of nearly all of it and one of the rest, but that needs a way to complete an upload as if it were a plain put. Instead a form of up to 16 MiB is
read whole, which covers photos. In a longer one we take the file to be last, and refuse it before the commit if a boundary turns up inside.

## A copy that says 200 before it knows

A copy moves its bytes, and 5 GiB can take longer than a client waits for the head of an answer. S3 answers `200` at once, sends spaces, and puts any
error in the body. We do that only after 10 s. A missing source or a lost quorum is known well before, so those keep their own status, and a
client that looks no further than the status is misled only by a long copy that then fails.
That [lost data](bugs/a-failed-long-copy-looks-like-a-success.md) with some real clients.
