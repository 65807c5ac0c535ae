# Each version of the map reset the windows of the replica sets

**Found by** a reader of the code (a model), and shown in the lane's test harness.

**Symptom.** While the map changed often, a saturated replica set refused no append, and so could take the credit of the whole gateway. Every purge is such a change.

**Cause.** Each version built new replica sets, with windows at their maximum that did not count the rows in flight.

**Fix.** A set shares the window of the previous map if one of its partitions is unchanged. After a replica has restarted or been replaced, all of them have changed, and the window starts anew as before.

**Test.** `TestWindowOfAReplicaSetOutlastsAMapWithTheSameReplicas`.

**Cost.** One pointer to follow per replica set and epoch.
