# A drain kept a lost node as a voter, and dropped a running one

**Found by** an independent tester (a model), membership.

**How it showed.** One of five nodes was killed, and another was drained. The three remaining voters included the lost node. The restart of another one then
stopped the cluster, until a node returned at the lost address. No data was lost.

**Cause.** `ChooseVoters` ranks a voter that is down like a running one until `dead-timeout`, so that a restart moves no vote. When the group shrank, the node ID broke the tie.

**Fix.** A running voter that would be dropped replaces a chosen one that is down, also if that worsens the spread over zones. A restart alone still moves no vote.

**Test.** `placement.TestShrinkingGroupDropsTheVoterThatIsDown`. The tester's case passes.

**Cost.** If the dropped node returns and improves the spread, the vote moves back to it.
