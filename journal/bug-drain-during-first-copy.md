# The drain of a one-node cluster's node was accepted and never ended

**Found by** an independent tester (a model), operator.

**How it showed.** A second node was added, and the first drained before a replica had been copied. Both ended with all replicas, and the drain waited for good.

**Cause.** The check required as many remaining nodes as a partition had replicas. The running repairs then added one more, and left no node to move to.

**Fix.** It now also requires as many as those repairs will use: all eligible storage nodes, up to 3. Applying a logged drain keeps the old check.

**Test.** `TestDrainCountsTheReplicasThatAreStillToBeAdded`, in `internal/cluster/placement`.

**Cost.** That drain is refused at once, as it already was a few seconds later.
