# Putting an export back into a new bucket

**The problem.** [`put-back`](putting-an-export-back.md) merged an export into live keys, and had to guess which side had written later and what clients had deleted. The review of commit 13063706 counted 11 bugs in exports and `put-back`, six of them made by earlier fixes, and three flags had grown from them.
Two were open. A second run wrote again what a client had deleted, and the diverged side's deletes were named only while the disk still had their tombstones.

**The rule.** A run writes only into buckets that it has made. It can then cover or fill nothing, and the operator copies what is wanted.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Which bucket is new? | One that this run has created. | Any empty one. A bucket that a client has emptied after the first run looks the same. |
| What is written? | The whole export, or what `--only` picks. | Only what the cluster lacks, which takes less room. But a listing shows an object whose every copy is damaged, and an export may be made for just that. |
| How is a delete known with no tombstone? | The export has the floors that the disk had settled. A version that the cluster has from before both the parting and that floor, and that the disk lacks, was deleted there. | To name all that the export lacks. A disk has only some partitions, and may be behind in those. |
| Whose write is it? | The disk's side's, if it was born after the last shared epoch. | To work out for each partition whether another disk may have brought it. That only decided what could be written unasked. |

The comparison only names, so an error in it costs no data. It can name a put that the kept side took within the last shared epoch as deleted, and one that the disk's side took then as missing.

## Tests

`put_back_names_a_delete_whose_tombstone_is_gone` waits until the disk has really dropped its tombstones, where the expected failure had edited the export. `a_second_put_back_writes_nothing_again_that_a_client_has_deleted` is the other.
The tests of the flags now demand that the exported bucket is unchanged, that the new one equals the export, and the exact list of differences. The planner's own tests went with it.

## Cost

Room for a second copy, one listing of each bucket, and the operator's copying. An S3 tool does not carry all that `put-back` does, such as the ETag of an upload in parts. A copy with a compliance lock stays until that ends.
A run that was cut short is not continued: the next starts a new bucket, for which `--only` can pick the rest. The exports of several disks go to several buckets.
