package membership

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// drainTimeout bounds the wait for the leader to accept a drain.
	drainTimeout = 10 * time.Second
	// maxPendingDrainCount bounds the calls of Drain in progress.
	maxPendingDrainCount = 1024
)

// pendingDrain is a call of Drain in progress.
type pendingDrain struct {
	request  *protocol.Drain
	done     func(error)
	resendAt time.Duration
	deadline time.Duration
}

// Drain asks the cluster to move the replicas and the vote of node elsewhere,
// and then to remove it. It calls done once, possibly before it returns: with
// nil as soon as the map shows that draining has begun, or with a *dcb.Error.
func (a *Agent) Drain(node protocol.NodeID, done func(error)) {
	switch {
	case a.view == nil || a.removed:
		done(dcb.Errorf(dcb.CodeUnavailable, "node %s is not registered with a cluster", a.config.Info.ID))
	case len(a.drains) >= maxPendingDrainCount:
		done(dcb.Errorf(dcb.CodeOverloaded, "%d drain requests are already in progress", len(a.drains)))
	case a.clusterMap.FindNode(node) == nil:
		done(a.checkDrain(node))
	default:
		request := &protocol.Drain{Node: node, MapVersion: a.clusterMap.Version}
		a.drains = append(a.drains, pendingDrain{request: request, done: done, resendAt: distantPast, deadline: a.env.Now() + drainTimeout})
	}
}

func (a *Agent) checkDrain(node protocol.NodeID) error {
	if err := placement.CheckDrain(a.clusterMap, node); err != nil {
		return dcb.Errorf(dcb.CodeInvalidArgument, "%v", err)
	}
	return nil
}

func (a *Agent) flushDrains() {
	// A callback may call Drain, which appends to a.drains.
	drains := a.drains
	a.drains = nil
	for _, drain := range drains {
		if finished, err := a.advanceDrain(&drain); finished {
			drain.done(err)
		} else {
			a.drains = append(a.drains, drain)
		}
	}
}

func (a *Agent) advanceDrain(drain *pendingDrain) (finished bool, err error) {
	id, now := drain.request.Node, a.env.Now()
	if node := a.clusterMap.FindNode(id); node == nil || node.Draining {
		return true, nil
	}
	if err := a.checkDrain(id); err != nil {
		return true, err
	}
	if now >= drain.deadline {
		return true, dcb.Errorf(dcb.CodeOutcomeUnknown, "the sequencer leader did not confirm the drain of %s within %v: repeat the request", id, drainTimeout)
	}
	if now >= drain.resendAt {
		drain.resendAt = now + placement.HeartbeatInterval
		a.env.Send(getSequencerAddress(a.leader), drain.request)
	}
	return false, nil
}
