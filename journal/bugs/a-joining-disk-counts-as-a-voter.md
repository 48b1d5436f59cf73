# The oracle counts a joining disk as a voter

Kind: the checks. Status: fixed. Found by: `cluster` seed 305050450967154, one of 42,790.

A failed put was on one disk, which was then restored. Its hand-over disputed the put, [as it must](../a-failed-put-without-a-quorum.md) where no quorum of voters can deny it. The oracle refused that excuse.
It counted two voters, but one was a disk that was joining, and the three members had only one. It now asks the map for a quorum, as a read does.
