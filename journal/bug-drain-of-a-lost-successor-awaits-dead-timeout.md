# The drain of a node that was lost during a move awaited `dead-timeout`

**Found by** an independent tester (a model), membership.

**How it showed.** A new node was lost just after it had replaced a replica. Another node was added, and the lost one was drained.
The drain took 119 s (3 of 3 runs), against 1 s for a node that was lost after the moves. The other replicas were running.

**Cause.** The release of the outgoing replica awaited its successor until that was dead, and no repair starts before the release.

**Fix.** For a successor that is both down and draining, `canRelease` needs only a majority that has reached the position of the swap, as for a dead one.

**Test.** `placement.TestReleaseSkipsADrainedDownSuccessorOnlyBesideAMajority`. On real nodes the drain took 1 s (3 of 3 runs).

**Cost.** If the drained successor only restarts, the outgoing copy is deleted before it returns. The two other replicas have all its records.
