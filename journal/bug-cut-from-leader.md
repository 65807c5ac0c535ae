# A node that only the leader could not reach counted as down

**Found by** an independent tester (a model), membership.

**How it showed.** One link between the leader and a node was cut, and another node was down. The partitions of those two refused appends, although their
majorities were connected. All calls through that node's gateway failed, and after a restart it could not register.

**Cause.** Up to 64 nodes, heartbeats and gateways' requests went only to the leader.

**Fix.** After 1 s of silence an agent also sends its heartbeats to the agents of the other voters or, without a map, to the node that named the leader.
They relay as in a large cluster. While that lasts the view names the relay, and the node's gateway sends its requests through it. The agent keeps trying the leader, and returns to it.

The node's own health check still needs the direct link, so it fails `/readyz` and status names it.

The first version caused a new bug, which a reviewer (a model) found. Such a node was chosen as the next voter, but Raft's messages are not relayed, so it never caught up
and a dead or draining voter stayed. For the choice of voters, the leader now treats a node that it hears only through others as down, and as dead after `dead-timeout`.

**Test.** `simulation.TestNodesCutOffOnlyFromTheLeaderKeepServing`, `simulation.TestNodeCutOffFromTheLeaderDoesNotBlockTheDrainOfAVoter`.

**Cost.** Up to four more heartbeats per node and interval while no leader answers. Such a node is no longer declared dead, so its replicas stay. Speed was not measured.
