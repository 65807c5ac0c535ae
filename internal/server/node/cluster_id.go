package node

import (
	"cmp"
	"context"
	"math"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/runtime/eventloop"
)

// getClusterID returns "" until the node has registered.
func (n *Node) getClusterID() string {
	if view := n.view.Load(); view != nil {
		return health.FormatClusterID(view)
	}
	return ""
}

// getSharedPosition implements api.Config.GetSharedPosition.
func (n *Node) getSharedPosition() (uint64, error) {
	view := n.view.Load()
	if view == nil {
		return 0, dcb.Errorf(dcb.CodeUnavailable, "the node has not joined a cluster yet")
	}
	shared := cmp.Or(view.Map.Restore.InheritedPosition, math.MaxUint64)
	if history := view.Map.History; history.Version != 0 {
		shared = min(shared, history.SharedPosition)
	}
	return shared, nil
}

// HistoryChanges delivers a value when the cluster has started a new history. The receiver must call Restart.
func (n *Node) HistoryChanges() <-chan error { return n.historyChanges }

// Restart stops n and returns its replacement, so that no stream, cache or lease
// carries a position from one history to the next.
func (n *Node) Restart() (*Node, error) {
	config := n.config
	if n.sequencer.loop != nil {
		// The call fails only after a failure of the sequencer, which is reported below.
		config.isSequencerLogCurrent, _ = eventloop.Call(context.Background(), n.sequencer.loop, n.sequencer.machine.IsLogCurrent)
	}
	if err := n.Stop(); err != nil {
		return nil, err
	}
	select {
	case failure := <-n.failures:
		return nil, failure
	default:
		return Start(config)
	}
}
