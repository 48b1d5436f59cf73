# A crash leaves a spare on flash

Kind: wasted room. Status: fixed. Found by: [a tester](../trying-to-break-the-flash-log.md).

After a kill, each disk had a full-size `spare-` file beside its log: 129 MiB where there were 65. `Flash::tend` makes a spare for a disk that has named no area, and runs before recovery has named the old one.

**Fix.** It removes the spare once the named area's file is open. A takeover names its area first, but has no file until it has used the spare up. So both files exist only while the disk opens.

**Test.** `a_disk_that_finds_its_log_after_a_crash_keeps_no_spare_beside_it`
