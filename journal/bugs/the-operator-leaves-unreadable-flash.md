# The simulated operator leaves flash that cannot be read

Found by a biased run of `cluster` with logs on flash, seed 362295962331445 at 72ad61b2. **Fixed, in the simulator.**

**The run.** Bad sectors on its flash kept a disk from opening. Cairn rightly took a failed read for no proof of a loss, and said to check the flash drive. The operator knew only the words for an unreadable platter, so the run was stuck.

**Fix.** If no autopsy opens the disk either, the operator puts in blank flash, and then gives the old up.

**Test.** `a_disk_whose_flash_cannot_be_read_serves_again_once_that_is_replaced_and_given_up`.
