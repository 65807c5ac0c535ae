# A drain of three full replicas stops after one swap

**Found by:** an independent tester (a model). **Open.**

**Symptom.** Another program fills all three disks, so each replica is a few events behind. After one swap per partition no drain advances, and the partitions stay `unavailable` until space returns.

**Cause.** The outgoing replica is released only once the running replicas have reached the position of the swap, and the next move waits for that release.

**Not fixed.** Not awaiting a drained replica would leave the successor with the only durable copy of those events. Several moves of one partition at a time would be safe, but change the map.

**Test.** `TestKnownBugDrainOfThreeFullReplicasStopsAfterOneSwap`.
