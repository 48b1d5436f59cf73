# The finale cannot remove a revived bucket that has been handed a late version

Found by a biased run of `cluster`, seed 533762368475354 at a62d36d0. **Fixed, in the simulator.**

**The run.** A drained disk kept a version of a removed bucket, and the finale revived that bucket and emptied it. Only then did the disk hand the version over, rightly as disputed. The finale repeated the bucket's removal for ever, and got `BucketNotEmpty`.

**Fix.** It reads and deletes late versions there too, as it does while it waits for the last entries to go. There is no scene.
