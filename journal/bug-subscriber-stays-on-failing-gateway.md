# A subscriber stayed on a gateway that reached no storage node

**Found by** an independent tester (a model), topologies.

**How it showed.** One of three gateways was cut from the storage nodes, and stayed ready. A Go client that only subscribed was still there 33 s later, without an event or an error.

**Cause.** Only results on the `Pipeline` stream marked a gateway as failing. `retryOnGateway` repeated the subscription on the same one.

**Fix.** An `unavailable` in `retryOnGateway` marks the session until the client has tried another gateway.

With that alone the tester's case passed, but two subscribers then alternated between the working gateways about every 0.6 s, and the balancer advised 62 moves in 45 s.
From the code: it advises the failing gateway, which has no clients. A client that avoids that one went to its fallback instead. It now ignores such advice, which left 11 moves.

**Tests.** `client.TestSubscriberLeavesGatewayThatFailsItsSubscription` and `TestAdviceForAFailedGatewayCausesNoMove`.

**Cost.** A subscription that fails at every gateway, as for a lost partition, moves its client after each failure, as failing calls do. A move ends that client's chains.

## The gateway stayed ready

**How it showed.** The balancer could send a subscriber back after 10 s. That delayed events by up to 6.8 s.

**Fix.** The readiness that clients and the balancer see includes [`ProbeStorage`](bug-worker-stays-on-cut-gateway.md).

On nine processes with 12 subscribers, one of three gateways was cut from two of three storage nodes. Before, its subscribers stayed, and events were up to 3.2 s late.
Now they leave, and from 12 s after the cut the worst delay was 0.2 s. With a cut from all three, two runs did not reproduce the return, even without the fix.

**Tests.** `gateway.TestLaneThatReachesNoStorageNodeIsIsolated` and `node.TestGatewayWithoutStorageEndsWorkerSessionsAndIsUnready`.

**Cost.** An idle gateway without replicas sends three empty prepare batches about every 2 s, also without workers.
If all gateways are cut, all are unready. A new Go client then still connected, and read from the remaining replica.

**Not covered.** A gateway that has a replica stays ready. `/readyz` followed [later](bug-cut-gateway-passes-readiness.md).
