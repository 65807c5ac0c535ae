# A worker stayed on a gateway that reached no storage node

**Found by** an independent tester (a model), topologies.

**How it showed.** With separate roles, a TypeScript worker's gateway was cut from the storage nodes but not from the voters. Nearly all of its commands timed out. With `trustsPeers`, so did those of workers at other gateways.

**Cause.** A session ended only if `Head` failed, which needs only the leader.

**Fix.** Each session also calls `Gateway.ProbeStorage` every second. After seven rounds without a message from any replica, the gateway ends its sessions, and refuses registrations until one answers.
Nodes that are marked down do not count, since no other gateway reaches them either. In the case above, no command failed afterwards, with one worker or with three that trust each other.

| Alternative | Why it was not built |
|---|---|
| Count such a lane as isolated | That changes readiness for all clients, after a much shorter silence |
| The client changes its gateway after failed commands | One lost partition would make all workers drop their states again and again |

**Test.** `gateway.TestLaneIsCutOffOnlyWhileNoRunningStorageNodeAnswers`.

**Cost.** An idle gateway with workers and without replicas sends three empty prepare batches about every 2 s.

**Not covered.** A gateway that has a replica, or still reaches one storage node, keeps its workers.
