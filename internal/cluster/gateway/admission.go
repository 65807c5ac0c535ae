package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file keeps the appends of a saturated replica set from filling the quota, which
// would pause the streams of all clients. They get a part of it, and the rest are refused.

// latePartitions holds, by partition, the time until which it counts as saturated.
type latePartitions [protocol.MaxPartitionCount]time.Duration

// markIfLate takes the time for which a request has waited for partition. If all nodes are
// that slow, the cause is this lane or the whole cluster, and pausing the streams is right.
func (g *Gateway) markIfLate(partition protocol.PartitionID, delay time.Duration) {
	const latencyFactor = 4
	if delay >= max(prepareResendDelay, latencyFactor*g.topology.medianLatency) {
		g.latePartitions[partition] = g.now + maxHedgeDelay
	}
}

// admitByPartition returns false if it refused a. It admits every chain member: a refusal
// would fail all members behind it, and the writer has its own window.
func (g *Gateway) admitByPartition(a *appendOperation) bool {
	if !g.appendQuota.isHalfCongested() || a.getChainLink() != nil {
		return true
	}
	for _, partition := range a.participants {
		if g.now < g.latePartitions[partition] {
			g.env.Probe("gateway.partition_overloaded")
			a.failOperation(g, newOverloadedError("the replicas of partition %d are more than %v behind", partition, prepareResendDelay))
			return false
		}
	}
	return true
}
