# A spare node with a full disk blocked the replacement of a voter

**Found by** an independent tester (a model), membership.

**How it showed.** Seven nodes had five voters, and one of the two others had a full disk. A lost voter kept its vote long after `dead-timeout`. No data was lost.

**Cause.** The full node became the learner, could not store the snapshot, and was preferred for being the learner.

**Fix.** The choice of voters treats a node that has reported a full disk as dead, unless it already votes.

**Test.** `placement.TestNodeWithAFullDiskKeepsItsVoteButGainsNone`. The tester's case passes.

**Cost.** None measured. The report is that of the node's replica, so a full node without partitions can still block the change until it has space.
