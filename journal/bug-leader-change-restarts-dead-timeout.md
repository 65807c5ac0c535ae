# Each change of leader restarted `dead-timeout`

**Found by** an independent tester (a model), operator's tools.

**How it showed.** With a `dead-timeout` of 15 s and a new leader every 8 s, a lost node still had its replicas after 92 s. On a busy host, voluntary handovers kept the default of 2 minutes from elapsing too.

**Cause.** Only the leader timed a node's absence, from its own election.

**Fix.** Every voter notes when its applied map marked a node as down, and counts that time once it leads. It first waits one down timeout for a heartbeat, since the node may have returned while there was no leader.
In the case above, the replicas had moved after 40 s.

**Test.** `sequencer.TestDeadTimeoutContinuesAcrossAChangeOfLeader`.

**Cost.** A pass over the nodes at each change of the map. The time is not stored, so a voter counts from its own restart or its last installed snapshot.
