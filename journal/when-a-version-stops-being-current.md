# When a version stops being current

[A late failed put](bugs/a-late-failed-put-empties-the-trash.md) showed that the next version's date does not tell. What does is when two disks had that version. Only the last option was built, and none was timed.

| Option | Why not |
|---|---|
| The first pass that finds a version noncurrent writes that day into it | A claim and a write for each version. That needs room, and a trash that has filled the disks must still empty. |
| Give the late put a new date as it spreads | A version has the same attributes on all disks. |
| Go by when the partition's floor passed the put | Floors rise only where there are tombstones, and not with a member away. |
| The proposer goes by when it got the version | It may be the one disk that always had it. |
| Note arrivals only on disks that are neither behind nor joining | A failed put can return just during a rebuild, and would be missed. |
| **Each disk notes all late arrivals as spans of dates, and two must agree** | Chosen. One rebuilt or absent member delays nothing while the other two answer. |

A partition's note has one span for each day, and 32 at most. My first plan joined the oldest two. With late arrivals every day, nothing would then be over 32 days old, and a longer trash would never empty.
My second joined the two closest for their age, and the test showed the same fault: the oldest span was always among them, and crept forward.
It now joins the two that together stand for the fewest days for their age. In a test of ten years of daily arrivals, each seems at least half as old as it is.
