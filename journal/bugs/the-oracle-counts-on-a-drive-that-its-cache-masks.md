# The oracle counts on a drive that its cache masks

Kind: test. Status: fixed. Found by: a fresh seed of the simulator.

**How it showed.** `cairn-sim cluster --versions always --seed 448275966853275`: "disk 7 has no mark, and lacks" a write, just
after an operator had accepted the survivors.

**Cause.** Three of the write's four drives were wiped. The medium of the fourth was swapped for an older image under its
running store, which wrote on and then failed without a flush. Those writes stayed in the drive's cache, so each later attempt to
open it found a damaged index. Cairn kept the disk, and answered with errors until the operator gave it up, which is limit 2.
An autopsy reads only what is durable, so the oracle took the drive for an intact copy within reach.

**Fix.** A harmed drive that does not serve is out of reach if it does not open as a reader sees it, cache included, though
what is durable would (`Drive::is_masked_by_its_cache`). That goes by the drive's bytes, and not by the node's word.

**Test.** That seed. It has no scene.

A second reader showed that the first form also matched a drive that was being formatted. It now takes damage.
