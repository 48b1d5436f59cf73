# A rotten version cannot be deleted beneath a failed write

Kind: an error that never ends. Status: fixed. Found by: `swarm` seed 333244405629307 at 2881271f, and again by a biased run at 4390e18b.

**The run.** All copies of a version rotted. A change of its lock reached one disk, and failed. The finale found the version unreadable for good.

**Two causes.** The oracle let the operator give up no key whose newest entry is a failed write, since that must not cost the value before it. But that value was beyond repair too. With that mended, a plain delete or put clears the key.

A delete by id is a claim, and waited until the failed write was spread or made void. Neither can happen without the bytes.

| Option | Outcome |
|---|---|
| Have the other members record the failed write as a loss | Not built. Done too soon, it buries a value that can still be mended. |
| The same, but only for a delete of that version | Not built. The delete may then be refused for a lock. |
| **Let the search for failed puts pass over it** | Chosen. It writes nothing. |

**Fix.** The search passes over a claim's commit whose bytes are gone, if a quorum of voters has the very value that it was to replace. So it was never acknowledged, and can never be read. The next claim on that version outranks it by its birth.

**Tests.** `so_may_one_that_rots_on_its_only_drive_if_every_copy_of_the_value_before_has_rotted_too`, `a_rotten_version_can_be_deleted_though_a_change_of_its_tags_reached_one_disk`.
