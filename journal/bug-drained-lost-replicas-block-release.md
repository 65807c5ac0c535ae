# Drains of two lost replicas awaited `dead-timeout`

**Found by** an independent tester (a model), operator's tools.

**How it showed.** Two of five nodes were lost, two were added, and the lost ones were drained. In 4 of 5 runs, partitions were still unavailable 60 s later.

**Cause.** A move had replaced the partition's only running replica. Its release awaited the two lost replicas until they were dead, and no repair starts before the release.

**Fix.** `canRelease` does not await a replica that is both down and draining, provided that the successor runs and has reached the position of the swap.
The successor then has every committed record that the outgoing replica had, so no record has fewer copies than before the move.

| Alternative | Why it was not built |
|---|---|
| Mark a draining node as dead once it is down | The choice of voters and the wait for a lost successor read that mark too, and the node may only be restarting |
| Start no move beside a replica that is down | It misses the moves that start before the mark |

**Tests.** `placement.TestDrainOfTwoLostReplicasDoesNotAwaitTheDeadTimeout` and `TestReleaseSkipsOnlyDrainedDownReplicasBesideARunningSuccessor`.

**Cost.** If both other replicas are drained and only restart, the surplus copy is deleted before they return.
