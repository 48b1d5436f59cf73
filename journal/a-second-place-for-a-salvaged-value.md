# A second place for a salvaged value

## The problem

A key had one place for the value before a lost put. Say that a value is there from one loss, the key is put again, and the put after that is lost too, all before a sweep. A member that could not read the middle value
just then kept the old one, and erased the middle one but for its scraps. If the fault would have passed, that was the last copy of an acknowledged object. It was [found by reading](attacking-kept-copies.md), and
`a_member_keeps_that_value_too_if_an_older_one_is_salvaged_already` stages it. Without the fix a `possibly-stale` read gives the old value for good.

## The options

| Option | Result |
|---|---|
| The later value takes the place. | Not built. If its rot is lasting, the only readable value is gone, and that may be the true one: all three later puts may have failed. |
| The member waits. | Not built. Two members that wait have no vote, so the whole partition fails, and no put can end it. |
| Keep it under a local key. | Not built. It would not be handed over when the partition moves. |
| Keep it as one long scrap. | Not built. A scrap is never a value, and a damaged one would be made void as a partial write. |
| **A key of its own, named by its version** (`Kind::Spare`). | Chosen. Any number fit. Rounds, repair and hand-over treat it as they do a salvaged value. A sweep that finds it intact links it into the one place, where the higher version wins. |

## The cost

One more kind of key. A spare takes its room until the object is put or deleted, and counts twice once it has been linked. After the fault has passed, the older value is served for up to one more `sweep_every`.
Nothing was timed, as no ordinary request reaches this. The hand-over of a spare has no scene of its own.
