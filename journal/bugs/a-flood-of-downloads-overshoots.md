# A flood of downloads or copies takes a node over its memory for clients

Kind: hang or crash. Status: fixed. Found by: a test on real processes.

## How it showed

`an_attacked_node_grows_by_less_than_its_default_memory_for_clients` failed once on an overloaded machine: 2,000 downloads that were never read made the node grow by 1,048 MiB, where 1,024 are allowed.
In some 250 repeats the most was about 810 MiB. A later run on a busy machine had 593 MiB for the downloads, and 867 for the uploads.

## Cause

Reading found three things that were held and not charged. The first two can explain that run, but it was never repeated, so we do not know that they did.

- **A get was charged only once it was open.** Until then it held a window of 1 MiB from its node's own disk, for as long as the other members took to vote. Nothing limited how many did.
  With the peers paused for a second, 1,000 gets grew a node with a budget of 128 MiB by 240 MiB.
- **A download holds four windows, and was charged for three.** A window stays whole while its last piece waits in the connection's buffer, and by then the next has been taken.
- **A copy was not charged for its source at all.** Copies grew the same node by 332 to 558 MiB.

## Fix

Nothing beyond 64 KiB is read before it is charged (`Charge::for_reading`), for gets and copies alike. While half of the memory is free, a request is charged a window before it knows its size.
Otherwise it asks for 64 KiB, or for nothing while less than an eighth is free, and if there is more, it waits for the room and opens the object again. A download is charged 4 MiB, and a copy 6. The two attacks then grew the node by 126 and 153 MiB,
of which up to 96 are its disks' and its allocator's.

## Test

`gets_that_are_opened_together_read_no_window_that_is_not_charged` counts the bytes. On real processes, `test_downloads_are_opened_while_peers_are_silent` and `test_copies_are_opened_while_peers_are_silent`
in `cairn/tests/s3/attacks.py`. The fourth window was found by reading. `test_a_download_is_charged_for_the_window_that_its_connection_keeps` holds the charge against the coordinator's own, plus one window.

## Cost

By arithmetic, a node with default settings serves 150 long downloads at once, and not 200, or 100 long copies, and not 200. Once half of its memory for bodies is charged, which 320 gets that are being opened
also bring about, a get of over 64 KiB costs one more round of calls and one more short read. Every get now writes to one shared counter. None of that was measured.

Attacked: a get that was refused for want of memory had read 64 KiB, where [it used to read nothing](overload-with-large-objects.md), and `an_answer_for_which_there_is_no_room_is_not_made` had been loosened to allow that.
Both are as they were. By reading, no request waits while it holds a charge, and every header and byte of an answer comes from one opening of the object.
