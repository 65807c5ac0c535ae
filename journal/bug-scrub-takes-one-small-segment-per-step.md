# The scrub took one segment per step, however small

**Found by** the simulator, in 1 of 1,000 seeds: a flipped bit was still on the disk after 60 s. That seed had one step a second and segments of 16 KiB.
Starts, erasures and rewrites leave small segments in production too.

**Wrong guess.** The checker could not decode the damaged file. It could, and the store had not started a repair.

**Fix.** A step continues in the next segment with the rest of its budget. Each segment costs 16 of the step's 256 blocks, which bounds the listings of references.
With the fix enabled only after the same flips, the repair ended 5 s later.

**Test.** `TestScrubStepCoversSeveralSmallSegments`.
