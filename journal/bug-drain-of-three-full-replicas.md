# A drain of three full replicas stopped after one swap

**Found by:** an independent tester (a model).

**Symptom.** Another program fills all three disks, so each replica is a few events behind. After one swap per partition no drain advanced, and the partitions stayed `unavailable` until space returned.

**Cause.** The outgoing replica was released only once the running replicas had reached the position of the swap, and the next move waits for that release.

**Fix.** A drained replica that reports a full disk is not awaited, like [one that is down](bug-drained-lost-replicas-block-release.md), provided that the successor runs and has reached that position.

**Wrong guess.** An earlier attempt expected that to leave the successor with the only durable copy. But the successor has every committed append that the outgoing replica had, so none has fewer copies than before the move.
The full replicas also keep the blocks that they have acknowledged; they only cannot log the spans.

**Test.** `TestDrainReplacesThreeFullReplicas`. Its stalled replicas now report their full disks, as real ones do. On real nodes whose log writes all failed, the drain stopped after one swap before the fix, and ended within 20 s after it (one run each).

**Cost.** The surplus copy is deleted although space might return on the drained nodes.
