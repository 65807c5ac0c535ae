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

**Tests.** `gateway.TestLaneIsCutOffOnlyWhileRunningStorageNodesAreSilent` and `node.TestGatewayWithoutStorageEndsWorkerSessionsAndIsUnready`.

**Cost.** An idle gateway with workers and without replicas sends three empty prepare batches about every 2 s.

**Not covered.** A gateway that has a replica keeps its workers.

## A gateway that reached one storage node

**How it showed.** Cut from two of three storage nodes, a gateway had no quorum, but still accepted workers after 42 s. Any replica's message ended the count of rounds.

**Fix.** The count ends only when at least half of the running replicas of some partition have answered. The first probe asks three nodes, and later ones ask all.
With a majority in place of half, one unresponsive node beside one that is down would cut off every gateway. On real processes the gateway now refuses workers until the links return.
With one or two of three storage nodes killed, it accepts them.

**Tests.** `gateway.TestLaneThatReachesOneOfThreeStorageNodesIsCutOff`, `TestOneSilentNodeBesideADownOneCutsOffNoLane` and `TestLaneThatReachesOnePartitionIsNeverCutOff`.

**Cost**, found by an independent tester (a model). If every gateway is cut from two of three storage nodes, no worker can register, and commands fail after `retryTimeoutMs`.
Before, those with events waited for the links, and those without were answered. In a cut of 24 s of the only gateway, 270 of 471 and 38 of 119 failed, and none before.

**Not covered.** A gateway that reaches half of the running replicas of one partition keeps its workers.
