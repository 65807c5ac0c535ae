package membership

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Drain asks the cluster to move the replicas and the vote of node id elsewhere,
// and then to remove it. It calls done once, possibly before it returns: with
// nil as soon as the map shows that draining has begun, or with a *dcb.Error.
func (a *Agent) Drain(id protocol.NodeID, done func(error)) {
	request, resendAt := &protocol.Drain{Node: id, MapVersion: a.getMapVersion()}, distantPast
	a.startOperation("the drain of "+string(id), done, func(now time.Duration) (isFinished bool, err error) {
		if node := a.clusterMap.FindNode(id); node == nil && resendAt != distantPast || node != nil && node.Draining {
			return true, nil
		}
		if err := placement.CheckDrain(a.clusterMap, id); err != nil {
			return true, dcb.Errorf(dcb.CodeInvalidArgument, "%v", err)
		}
		if now >= resendAt {
			resendAt = now + placement.HeartbeatInterval
			a.env.Send(protocol.GetSequencerAddress(a.leader), request)
		}
		return false, nil
	})
}
