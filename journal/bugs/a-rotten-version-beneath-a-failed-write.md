# A rotten version cannot be deleted beneath a failed write

Found by `swarm` seed 333244405629307 at 2881271f. **Open.** It is an error, and takes rot on three disks and a failed write.

**The run.** All three copies of a version rotted. A change of its lock reached one disk, and failed. The finale found the version unreadable for good.

**Two causes.** The oracle let the operator give up no key whose newest entry is a failed write, since that must not cost the value before it. But that value was beyond repair too. That is mended, and a plain delete or put then clears the key.

A delete by id is a claim, and waits until the failed write is spread or made void. Neither can happen without the bytes.

**What a fix needs.** Once the value before cannot be put together either, the other members could record the failed write as a loss. Nothing tells them to, and to do it too soon would bury a value that can still be mended.

**Tests.** `so_may_one_that_rots_on_its_only_drive_if_every_copy_of_the_value_before_has_rotted_too`, `known_issue_a_rotten_version_cannot_be_deleted_if_a_change_of_its_tags_reached_one_disk`.
