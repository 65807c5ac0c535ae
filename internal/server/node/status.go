package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/gateway"
	"github.com/wildgate/tagstore/internal/cluster/membership"
	"github.com/wildgate/tagstore/internal/cluster/replica"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
	"github.com/wildgate/tagstore/internal/runtime/eventloop"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

const (
	// loopStatusTimeout bounds the wait for one machine's status.
	loopStatusTimeout = time.Second
	// headTimeout is short, because status matters most while there is no leader.
	headTimeout    = 200 * time.Millisecond
	maxHotTagCount = 10
)

// snapshot is the state of a node's machines. A role that it lacks has a zero status.
type snapshot struct {
	membership membership.Status
	sequencer  sequencer.Status
	replica    replica.Status
	lanes      []gateway.Status
	problems   []dcb.Problem
	isReady    bool
}

func (n *Node) takeSnapshot() *snapshot {
	s := &snapshot{problems: []dcb.Problem{}}
	s.membership = queryActor(s, n.membership, (*membership.Agent).Status)
	s.sequencer = queryActor(s, n.sequencer, (*sequencer.Sequencer).Status)
	s.replica = queryActor(s, n.replica, (*replica.Replica).Status)
	s.isReady = !n.stopping.Load() && s.membership.Registered && s.membership.Connected && !s.membership.Removed &&
		(n.sequencer.loop == nil || s.sequencer.Ready) && (n.replica.loop == nil || s.replica.Ready)
	for _, lane := range n.lanes {
		status := queryActor(s, lane, (*gateway.Gateway).Status)
		s.lanes, s.isReady = append(s.lanes, status), s.isReady && status.Ready
	}
	s.problems = append(s.problems, slices.Concat(s.membership.Problems, s.sequencer.Problems, s.replica.Problems)...)
	return s
}

func queryActor[Machine machine.Machine, Status any](s *snapshot, target actor[Machine], getStatus func(Machine) Status) (status Status) {
	if target.loop == nil {
		return status
	}
	ctx, cancel := context.WithTimeout(context.Background(), loopStatusTimeout)
	defer cancel()
	status, err := eventloop.Call(ctx, target.loop, func() Status { return getStatus(target.machine) })
	if err != nil {
		s.problems = append(s.problems, dcb.Problem{
			Description: fmt.Sprintf("The %s loop did not answer within %s: %v.", getActorName(target.loop.Address().Actor), loopStatusTimeout, err),
			Action:      "Check this machine's processor and disk load. Restart the node if the problem persists.",
		})
	}
	return status
}

// IsReady reports whether every role of the node has caught up.
func (n *Node) IsReady() bool { return n.takeSnapshot().isReady }

// GetStatus describes the cluster as this node sees it, with or without a leader.
func (n *Node) GetStatus() dcb.Status {
	s := n.takeSnapshot()
	view := s.membership.View
	status := dcb.Status{
		Node:                 string(n.info.ID),
		Version:              n.config.Version,
		Ready:                s.isReady,
		Position:             max(s.sequencer.Head, s.replica.AppliedPosition, n.fetchHead()),
		Nodes:                []dcb.NodeStatus{},
		Partitions:           []dcb.PartitionStatus{},
		InDoubtCount:         s.replica.InDoubtCount,
		OldestInDoubtSeconds: s.replica.OldestInDoubt.Seconds(),
		HotTags:              mergeHotTags(s.lanes),
		Problems:             append(s.problems, listClusterProblems(view)...),
	}
	if view != nil {
		status.ClusterID, status.Leader = fmt.Sprintf("%016x", view.Map.ClusterID), string(view.Leader)
		status.Nodes, status.Partitions = describeNodes(view.Map, view.Leader), describePartitions(view.Map)
	}
	if s.membership.Removed {
		// The last view of a removed node still lists it.
		status.Nodes = slices.DeleteFunc(status.Nodes, func(node dcb.NodeStatus) bool { return node.PeerAddress == status.Node })
	}
	return status
}

// fetchHead returns the leader's head, or 0 if the node is no gateway or the leader is slow.
func (n *Node) fetchHead() uint64 {
	if len(n.lanes) == 0 {
		return 0
	}
	heads := make(chan uint64, 1)
	newBackend(n.lanes[0]).SubmitCounts([]backend.CountCall{{
		Request: &dcb.CountRequest{},
		Done:    func(result dcb.CountResult, _ error) { heads <- result.Position },
	}})
	select {
	case head := <-heads:
		return head
	case <-time.After(headTimeout):
		return 0
	}
}

func mergeHotTags(lanes []gateway.Status) []dcb.HotTag {
	rates := map[string]float64{}
	for _, lane := range lanes {
		for _, hotTag := range lane.HotTags {
			rates[hotTag.Tag] += hotTag.AppendsPerSecond
		}
	}
	merged := make([]dcb.HotTag, 0, len(rates))
	for tag, rate := range rates {
		merged = append(merged, dcb.HotTag{Tag: tag, AppendsPerSecond: rate})
	}
	slices.SortFunc(merged, func(a, b dcb.HotTag) int {
		return cmp.Or(cmp.Compare(b.AppendsPerSecond, a.AppendsPerSecond), cmp.Compare(a.Tag, b.Tag))
	})
	return merged[:min(len(merged), maxHotTagCount)]
}
