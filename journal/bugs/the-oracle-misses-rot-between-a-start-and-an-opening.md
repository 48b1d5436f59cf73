# The oracle misses rot between a start and an opening

Kind: test. Status: fixed. Found by: a fresh seed of the simulator.

**How it showed.** `cairn-sim cluster --versions always --seed 322262602545450`: "disk 5 has no mark, and lacks" a write.

**Cause.** The run is within limit 1 of the promises. Two of the write's three disks were rolled back. The third's node had
crashed before it reported the flush, and then lost its folder. It started again at 5.6 s, but could not open the disk
before 8.5 s for want of the registry. At 7.1 s rot took the last batch of the log. No record of that flush was left, so it
looked like a torn write. The oracle looked for a silent loss only at the moment of each start, when the write was still there.

**Fix.** A start also counts from a later fault in the same life, if the node had written nothing to the drive until then
(`Timeline::starts_without`). The demands on the folder's and the registry's flush counts are the same.

**Test.** That seed. It has no scene.
