# Two replicas with a lost commit outvoted the only copy

**Found by** a reviewer (a model), in the [proof](impossibility-proofs.md#a-reused-attempt-id) about lost commits of data format 4.

**Symptom.** On real processes of the fourth release, two replicas held a commit that the voters had lost, and the third its acknowledged replacement. After the upgrade the two served
the lost event. The third stopped, and the documented step emptied it.

**Cause.** The [comparison](bug-old-copy-of-only-voter.md#the-comparison) accepted a range once one peer had the same rows. The proof shows that no node can tell which version is right, but took for granted that two replicas must suffice.

**Fix.** That premise is dropped. A range is accepted only once every replica has answered and none differs. A drained node, or one without the storage role, is not awaited;
the latter never answers, and was awaited for ever. So neither version is served until an operator chooses, by steps that only rename directories.
The odd replica still stops, because placement could otherwise move its partitions away and delete them.

This also finds a replica that has resumed under data format 4, which [proof 3](impossibility-proofs.md#3-an-earlier-release-has-assigned-positions-twice) excluded.
It does not find a lost commit that all replicas have, or one in a cluster that has since run under format 5 or the sixth release, which compare nothing or one peer.
Comparing at each upgrade from format 5 was not tried.

**Test.** `TestTwoReplicasWithTheSameLostCommitServeNothingAndCanBeReplaced` and `TestUpgradeWithoutLostCommitsNeedsNoDrainedReplica`. In the run above, the cluster now refused the read,
and served the acknowledged event after the documented steps.

**Cost.** At an upgrade from format 4 or earlier, an absent replica stops its partitions until it starts or is drained. With five nodes that drain took 1.6 s.
Three voters that restart together already await each other, so a cluster of three loses nothing.
