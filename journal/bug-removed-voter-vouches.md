# A removed voter vouched for an emptied one

**Found by** an independent tester (a model), membership, and at the same time by the developers, on paper.

**How it showed.** One of five voters was down while a drain shrank the group to three. After a power loss, one voter had an empty disk and one started late.
The emptied one, the lagging one and a removed one elected a leader with 10 of 30 events. A seat was sold twice, and the nodes with current disks stopped as divergent.

**Cause.** A removed voter logs its removal, but never its commit, so its applied roster still has four voters. Two reports satisfied that roster
without intersecting the majorities of the real one.

**Fix.** A report names the roster that follows from the sender's whole log. The recovering member needs a quorum of reports in the applied
roster and in every pending one. If a change has committed, one reporter of the previous roster has logged it, so by induction the member reaches the latest.

**Test.** `TestRemovedVoterDoesNotConfirmTheRecoveryOfAnEmptiedOne` and `TestVoterAwaitsTheVotersOfAPendingRoster`, in `internal/cluster/sequencer`.

**Cost.** While a reporter's log has an unapplied change, a restart may wait for one more voter. Peer wire version 10. Speed was not measured.
