# A lost disk whose reads all fail is waited for without end

Kind: hang or crash. Status: fixed. Found by: a tester of earlier fixes, who had not written them.

## How it showed

By reading, and then in a scene. A lost disk has yet to hand over when its drive dies. A member that has crashed never got its vote back, and `accept-survivors` was refused, until the drive was taken out or its node restarted.

## Cause

The node went on saying that the disk was handing over, whatever became of later attempts to open it.

## Fix

Once its drive has failed every attempt for `rebuild_after`, it is out of reach, as any other failing disk is. It is still tried again and never erased for that, and `accept-survivors` first has it tried afresh.

## Test

`a_lost_disk_whose_reads_all_fail_is_not_waited_for_without_end`.

## Cost

By reasoning: if the failure would have passed later, a crashed member is believed without that disk. That matters only if the member's whole machine was restored to a moment after its last report, which is the third limit.

Attacked: only read. Nothing was found.
