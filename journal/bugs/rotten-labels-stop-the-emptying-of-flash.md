# Flash is not emptied if its label has rotted too

Kind: a hang. Status: fixed. Found by: a reader of the simulator's commit e1dff4ae.

**Cause.** Garbage collection holds a bad read against an object only if a control read verifies, and on flash that is of the label. With all four copies rotten it waited for a checkpoint to renew them.
An idle disk makes none, nor does one whose puts all wait for room. After ten minutes the store stopped, and blamed the hard disk. The simulator hid that, as it asked for a checkpoint itself.

**Fix.** Garbage collection asks for that checkpoint, and again every 15 ticks. If the reads stay wrong, it blames the flash. The simulator now only lets a tick pass.

**Test.** `a_rotten_object_is_moved_from_flash_though_every_copy_of_the_label_has_rotted`
