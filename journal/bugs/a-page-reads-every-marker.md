# A long run of delete markers makes a prefix unlistable

Kind: error. Status: open. Found by: a tester of SDKs.

**How it showed.** One page took the nodes 1.0 s of processor time with 100,000 markers in its way, and 9.3 s with 900,000, on a busy machine. pyarrow gives up after 3 s of silence, and so failed at every try from 400,000 on.

**Cause.** A page ends only when it is full, or its range is over.

**What failed.** S3 may end a page early, even an empty one, and give a token. Clients were tried against a mock that does so, and shows the folder's one object on the next page.

| Client | Result |
|---|---|
| pyarrow's `get_file_info`, s3fs's `exists` | **The folder does not exist.** |
| `s3cmd ls` | **It is empty**, with exit status 0. |
| The listings of pyarrow, s3fs, obstore, MinIO's SDK, mc and the AWS CLI 1 | Right |

That would trade an error for a wrong answer.

**A second attempt was built, and undone** (commit 78336a4e). A listing that had taken a second and read 10,000 keys was answered `200`, and then with spaces until the page was whole. Behind 700,000 markers all those clients then gave the right answer.
But a tester of that fix killed the node meanwhile. nginx could no longer try another, and two of JavaScript's SDKs miss a body that is cut short: their scripts ended with status 0 and no answer, in 4 runs of 4. That is worse than a timeout.

## What is left

[Disks now pass old markers by themselves](../operations-beside-minio.md#listings), which halves the time where the floor has passed them. A page still reads them all. `known_issue_a_page_of_one_key_reads_all_the_markers_before_it`

A node cannot tell a client that will go on from one that will not, as both send the same request. So it must find a key or the range's end. To do that sooner takes an index of the current versions, which is a new format and a second write for each put.
