# A completion with too many chunks for one member is acknowledged

Kind: error. Status: fixed. Found by: a tester of names and listings.

**How it showed.** All nodes were up, and one had extents of 1 MiB. A completion of 101 parts of 5 MiB and a byte got 200. The cluster never became whole, and with a node away the bucket's listing got 503.

**Cause.** [The check of an object's length](an-object-is-too-long-for-one-member.md) counted bytes. A disk counts chunks, and each part ends its last one: 8,181, where 8,148 are allowed.

**Fix.** `Geometry::linked_bytes` counts the chunks for each size of extent. If a size has too few, the members are asked about a length that disks of that size just refuse. The first try asked about all that those chunks could hold, and its test showed that larger extents then refused a few objects that fit.
Rounding every part up to the largest chunk would have refused objects that fit with a sixth to spare. Sending the parts' sizes would have taken a new message, and so a feature level.

**Where else it was sought.** A put or a copy is one body, and a change of tags links the chunks that there are.

**Test.** `a_completion_is_refused_if_its_parts_end_in_more_chunks_than_one_member_allows`, and `a_link_counts_as_too_long_for_just_the_disks_that_lack_the_chunks` for the limits of other sizes.

**Cost.** 32 sums over the parts for each completion, which were not timed, and no more calls with parts of the usual least size. Members hold that length against their capacity too, so an object that would nearly fill a whole disk is refused sooner.
