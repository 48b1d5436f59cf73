# New buckets use up the headroom of full disks

Kind: errors. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** On three full disks of 256 MiB, 4,800 buckets with long names took 3.7 of the headroom's 4.4 MiB. A get and a delete still worked after a power cut. More buckets were not tried, but [tags that went beyond the capacity](../attacking-the-front-door.md#the-limit-on-tags) had left no disk serving.

**Cause.** A disk writes its catalog however full it is, and the limit on tags leaves names out.

**Fix.** A node refuses more than one bucket for each 400 KiB of a nearly full disk, with 507. A rule of the map was not built, as it would also limit small disks that are empty.
At first a node knew only of disks that it had written to. It now asks each disk that has its share of buckets.

**Test.** `new_buckets_stop_short_of_rounds` and `so_do_those_of_a_node_that_has_written_nothing`. That a doubt lets the tags of removed buckets pile up was not tried.

**Cost.** Each creation goes through the map's disks once, and calls those that have their share: a disk of 1 GiB does from 2,600 buckets on. That was not timed.
