# A cluster invited a drained address, and absorbed the next cluster there

**Found by** an independent tester (a model), membership.

**How it showed.** A node was drained, stopped and emptied. Three empty nodes then started, one at its address, and no `join` of either group named the other. Within 8 s they were
voters and replicas of the first cluster.

**Cause.** A process added the peers in its `identity.json` to its seeds for its whole life, and the leader invites its seeds every second.

**Fix.** The agent takes those peers apart from the configured seeds, and drops each one that a map lacks.

**Test.** `membership.TestDrainedAddressIsContactedOnlyIfItIsAConfiguredSeed`. The tester's case passes.

**Cost.** None. A configured seed is still invited, since that is how an emptied first node is found again. A node that was down during the drain may still ask that address until it receives a map.
