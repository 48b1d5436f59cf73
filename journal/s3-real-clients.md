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
