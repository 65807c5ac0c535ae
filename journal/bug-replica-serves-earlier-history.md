# Replicas exchanged records with nodes of an earlier history

**Found by** an independent tester (a model), core. The fourth release has all three cases.

**How it showed.** After a `recover-sequencer` that lost 50 appends, a node kept running that reached storage nodes but no new leader.

| That node | Effect |
|---|---|
| A storage node | An emptied peer copied from it. In two runs, 14 and 8 of 50 new, acknowledged appends were replaced by lost ones, with a healthy status |
| A gateway | It continued a paged read under the previous cluster ID with 42 events of the new history |
| A voter | It answered the polls of current replicas, which followed its lost commits or stopped as divergent |

**Cause.** The map shows which nodes have not registered since the recovery. Only the sequencer, and a gateway for the replies to its lookups, consulted it.

**Fix.** A replica ignores the lookups, transfers and feed of such a node. It still stores its prepares, which have no position and cannot commit.

**Tests.** `TestReplicaTakesNoRecordFromAPeerInAnEarlierHistory`, `TestReplicaAnswersNoLookupOfAGatewayInAnEarlierHistory` and `TestReplicaIgnoresTheFeedOfAVoterInAnEarlierHistory`. The tester's four cases pass.

**Cost.** In a cluster that was ever recovered, one search of the map per message. The first requests of a node that is new to that history time out if they overtake the map.
