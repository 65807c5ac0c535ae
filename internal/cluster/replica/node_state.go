package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// nodeState is what all parts of a Replica share. Only the Replica replaces the view, the log and the partitions.
type nodeState struct {
	env              machine.Environment
	config           Config
	now              time.Duration
	failed           bool
	isFlushRequested bool

	// view and log are nil until the first View has opened the store.
	view *protocol.View
	log  *recordlog.Log
	// directory holds the log, the checkpoint and the indexes.
	directory string
	// partitions is indexed by ID, and nil where the node hosts no replica.
	partitions []*partition
	hosted     []*partition
	// retired partitions are closed, and are destroyed once their jobs end.
	retired []*partition
}

// requestFlush causes another Flush before the next tick, since one follows every completion.
func (n *nodeState) requestFlush() {
	if !n.isFlushRequested {
		n.isFlushRequested = true
		n.env.RunInBackground(func() {}, func() { n.isFlushRequested = false })
	}
}

func (n *nodeState) failNode(err error) {
	if !n.failed {
		n.failed = true
		n.env.Fail(fmt.Errorf("storage in %s: %w", n.config.Directory, err))
	}
}

// newRequestID returns a non-zero ID that no earlier process start has used.
func (n *nodeState) newRequestID() uint64 { return n.env.Random().Uint64() | 1 }

// isDue reports whether *deadline has passed, and if so moves it interval ahead.
func (n *nodeState) isDue(deadline *time.Duration, interval time.Duration) bool {
	if n.now < *deadline {
		return false
	}
	*deadline = n.now + interval
	return true
}

// findPartition returns the hosted partition with id, or nil.
func (n *nodeState) findPartition(id protocol.PartitionID) *partition {
	if int(id) >= len(n.partitions) {
		return nil
	}
	return n.partitions[id]
}

// getStartPosition returns the head at the registration of this process start.
func (n *nodeState) getStartPosition() uint64 {
	return n.view.Map.FindNode(n.env.Address().Node).StartPosition
}

func (n *nodeState) getPath(name string) string { return n.config.FS.PathJoin(n.directory, name) }

// listPeers returns the other nodes that host p, with the learner last. Those that are
// marked down are included only after repeated failures or if no other remains, since the mark is only a hint.
func (n *nodeState) listPeers(p *partition) []protocol.NodeID {
	hosts := listHosts(&n.view.Map.Partitions[p.id])
	skipsDown := int(p.transfer.failureCount) < len(hosts)
	peers := slices.DeleteFunc(hosts, func(id protocol.NodeID) bool { return id == n.env.Address().Node || n.view.Map.FindNode(id) == nil })
	isDown := func(id protocol.NodeID) bool { return n.view.Map.FindNode(id).Down }
	if skipsDown && slices.ContainsFunc(peers, func(id protocol.NodeID) bool { return !isDown(id) }) {
		return slices.DeleteFunc(peers, isDown)
	}
	return peers
}
