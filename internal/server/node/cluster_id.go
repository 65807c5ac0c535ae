package node

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/eventloop"
	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// getClusterID returns "" until the node has registered.
func (n *Node) getClusterID() string {
	if view := n.view.Load(); view != nil {
		return health.FormatClusterID(view)
	}
	return ""
}

// getHistories implements api.Config.GetHistories.
func (n *Node) getHistories() (histories dcb.Histories, firmPosition uint64, isFinal bool) {
	view := n.view.Load()
	if view == nil {
		return nil, 0, false
	}
	if view.Map.Restore.Standby == nil {
		return view.Map.Restore.Histories, protocol.OpenFork, !view.Map.Restore.IsInProgress()
	}
	// The list and the head must be of one moment, since the head may have passed a fork that the map lacks.
	if state := n.getStandbyState(); state != nil {
		return state.Histories, state.Head, true
	}
	return nil, 0, false
}

// issueCallScope implements api.Config.IssueCallScope. A lane has scopes only from its first append on.
func (n *Node) issueCallScope() uint64 {
	for _, lane := range n.lanes {
		if scope := lane.machine.IssueCallScope(); scope != 0 {
			return scope
		}
	}
	return 0
}

// getFenceToken implements api.Config.GetFenceToken.
func (n *Node) getFenceToken() (token dcb.FenceToken) {
	for _, lane := range n.lanes {
		token = token.Max(lane.machine.GetFenceToken())
	}
	return token
}

// HistoryChanges delivers a value when the cluster has started a new history. The receiver must call Restart.
func (n *Node) HistoryChanges() <-chan error { return n.historyChanges }

// Restart stops n and returns its replacement, so that no stream, cache or lease
// carries a position from one history to the next.
func (n *Node) Restart() (*Node, error) {
	config := n.config
	config.previousCredentials = &n.credentials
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
