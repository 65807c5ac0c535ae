# The garbage of refused appends was removed slowly, or never

**Found by:** an independent tester (a model), as a lead.

**Symptom.** Four clients sent appends of 1 MB that all conflicted, for 10 s. The log of a single node grew to 1,844 MiB, and stayed there.

**Causes.** Only a span made a checkpoint due, and segments are reclaimed behind the checkpoint. So without a commit nothing was reclaimed, and a restart replayed all of it.
With commits, the sweep rewrote one segment a second. An only replica also lost a second to the checkpoint that each rewrite requests.

**Fix.** The growth of the log alone makes a checkpoint due. The sweep continues at once after a segment that was mostly garbage, and after a checkpoint. Less garbage still waits, since it cannot exceed the data.

**Wrong guess.** The pace looked like the whole cause, but changing it alone left 1,930 MiB.

**Test.** `TestSweepOfGarbageWaitsForNeitherACommitNorItsInterval`. The same load now leaves 436 MiB at its end, and 7 MiB three seconds later, on a busy machine.

**Cost.** A storm of refusals now shares the disk with the rewrites of its garbage. Nothing slows the storm if they fall behind, until the disk counts as full.
