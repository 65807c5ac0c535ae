# A spare node with a full disk blocked the replacement of a voter

**Found by** an independent tester (a model), membership.

**How it showed.** Seven nodes had five voters, and one of the two others had a full disk. A lost voter kept its vote long after `dead-timeout`. No data was lost.

**Cause.** The full node became the learner, could not store the snapshot, and was preferred for being the learner.

**Fix.** The choice of voters treats a node that has reported a full disk as dead, unless it already votes.
At first only the replica reported that, so a node without partitions still blocked the change. The learner's sequencer now reports it too, in its replies to the leader's queries.

**Test.** `placement.TestNodeWithAFullDiskKeepsItsVoteButGainsNone` and `sequencer.TestLearnerWithAFullDiskIsReplaced`. The tester's case passes.

**Cost.** One byte in each recovery reply, in wire version 10.
