package gateway

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file keeps the appends of a saturated replica set from filling the quota, which
// would pause the streams of all clients. They get a part of it, and the rest are refused.

// latePartitions holds, by partition, the time until which it counts as saturated.
type latePartitions [protocol.MaxPartitionCount]time.Duration

// markLate records that a request has waited for partition for at least prepareResendDelay.
// The mark lasts until that request is visited again.
func (l *latePartitions) markLate(partition protocol.PartitionID, now time.Duration) {
	l[partition] = now + maxHedgeDelay
}

// admitByPartition returns false if it refused a.
func (g *Gateway) admitByPartition(a *appendOperation) bool {
	if !g.appendQuota.isHalfCongested() || continuesChain(a.call.Request) {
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
