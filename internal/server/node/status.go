package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/conversion"
	"github.com/wildgate/tagstore/internal/cluster/eventloop"
	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/membership"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
)

const (
	// loopStatusTimeout bounds the wait for one machine's status.
	loopStatusTimeout = time.Second
	// healthTimeout ends the wait for a checker that has stopped. A running one answers sooner.
	healthTimeout  = 10 * time.Second
	maxHotTagCount = 10
)

// startChecker follows startMachines, because the checker reads every machine.
func (n *Node) startChecker() error {
	n.checker = health.New(n.membership.loop, n.takeSnapshot)
	n.checker.ListDeciders = n.deciders.ListDeciders
	n.membership.loop.Post(func() { n.membership.machine.AttachMachine(n.checker) })
	return nil
}

// takeSnapshot returns the state of the node's machines.
func (n *Node) takeSnapshot() *health.Snapshot {
	s := &health.Snapshot{Warnings: n.credentials.listProblems(), Faults: n.listTokenFaults()}
	n.addStandbyReport(s)
	s.Membership = queryActor(s, n.membership, (*membership.Agent).Status)
	s.Sequencer = queryActor(s, n.sequencer, (*sequencer.Sequencer).Status)
	s.Replica = queryActor(s, n.replica, (*conversion.Store).GetHealth)
	if foreign := n.transport.GetForeignPeer(); foreign != nil && !s.Membership.Registered && !s.Membership.Connected {
		// The machines see only silence, and would advise to reconnect the voters.
		s.Sequencer.Problems, s.Membership.Problems = nil, []dcb.Problem{{
			Description: fmt.Sprintf("its data belongs to cluster %016x, but node %s belongs to cluster %016x", s.Membership.ClusterID, foreign.Node, foreign.ClusterID),
			Action:      "correct data-dir or join on whichever of the two nodes is wrong",
		}}
	}
	if refusal := n.transport.GetVersionRefusal(); refusal != nil && !s.Membership.Registered && !s.Membership.Connected {
		s.Membership.Problems = append([]dcb.Problem{{Description: refusal.Error(), Action: "restart the node with a release that supports the cluster version"}}, s.Membership.Problems...)
	}
	for _, gateway := range n.lanes {
		if !queryActor(s, gateway, (*lane.Lane).Status).Ready && s.Membership.Registered && len(s.Faults) == 0 {
			s.Faults = append(s.Faults, dcb.Problem{Description: "its gateway does not have the cluster map yet", Action: "wait"})
		}
	}
	if n.probeStorage() {
		s.Faults = append(s.Faults, dcb.Problem{Description: health.StorageCutProblem, Action: "check its connections to their peer addresses"})
	}
	if n.stopping.Load() {
		s.Faults = append(s.Faults, dcb.Problem{Description: "it is shutting down", Action: "keep the other nodes running until it is back"})
	}
	return s
}

// queryActor returns a zero status if the node lacks the role or the machine
// does not answer. It adds the latter to the faults of s.
func queryActor[Machine machine.Machine, Status any](s *health.Snapshot, target actor[Machine], getStatus func(Machine) Status) (status Status) {
	if target.loop == nil {
		return status
	}
	ctx, cancel := context.WithTimeout(context.Background(), loopStatusTimeout)
	defer cancel()
	status, err := eventloop.Call(ctx, target.loop, func() Status { return getStatus(target.machine) })
	if err != nil {
		s.Faults = append(s.Faults, dcb.Problem{
			Description: fmt.Sprintf("its %s loop did not answer within %s: %v", getActorName(target.loop.Address().Actor), loopStatusTimeout, err),
			Action:      "check its processor and disk load, and restart it if the problem persists",
		})
	}
	return status
}

// awaitChecker returns the result that start passes to its callback, or fallback.
func awaitChecker[Result any](n *Node, start func(done func(Result)), fallback Result) Result {
	if n.stopping.Load() {
		return fallback
	}
	results := make(chan Result, 1)
	n.membership.loop.Post(func() { start(func(result Result) { results <- result }) })
	select {
	case result := <-results:
		return result
	case <-time.After(healthTimeout):
		return fallback
	}
}

func (n *Node) checkHealth() *protocol.HealthReport {
	return awaitChecker(n, n.checker.CheckNode, &protocol.HealthReport{})
}

// IsReady reports whether the node has no fault, and holds every commit that preceded the call.
func (n *Node) IsReady() bool { return n.checkHealth().IsReady }

func (n *Node) isReadyExceptForRestore() bool { return health.IsReadyExceptForRestore(n.checkHealth()) }

// isServing reports whether the node has joined and recovered. It waits for no
// message, and so does not tell how far the node is behind.
func (n *Node) isServing() bool {
	s := n.takeSnapshot()
	for _, gateway := range n.lanes {
		if queryActor(s, gateway, (*lane.Lane).Status).IsIsolated {
			return false
		}
	}
	return len(s.Faults) == 0 && s.Membership.Registered && s.Membership.Connected &&
		(n.sequencer.loop == nil || s.Sequencer.Ready) && (n.replica.loop == nil || s.Replica.Ready)
}

func (n *Node) surveyCluster() dcb.Status {
	return awaitChecker(n, n.checker.SurveyCluster, health.BuildStatus(n.info.ID, nil, nil))
}

// GetStatus asks every node for its health, with or without a leader.
func (n *Node) GetStatus() dcb.Status {
	status := n.surveyCluster()
	n.addLocalFigures(&status)
	if queryActor(&health.Snapshot{}, n.membership, (*membership.Agent).Status).Removed {
		// The last view of a removed node still lists it.
		status.Nodes = slices.DeleteFunc(slices.Clone(status.Nodes), func(node dcb.NodeStatus) bool { return node.PeerAddress == status.Node })
	}
	return status
}

// getRouting returns what clients need to choose a gateway: ClusterID, Nodes, and isServing as Ready.
func (n *Node) getRouting() dcb.Status {
	status := dcb.Status{Ready: n.isServing()}
	if view := n.view.Load(); view != nil {
		status.ClusterID, status.Nodes = health.FormatClusterID(view), health.DescribeNodes(view)
	}
	return status
}

// getLocalFigures returns the fields of a status that describe only this node.
func (n *Node) getLocalFigures() (status dcb.Status) {
	n.addLocalFigures(&status)
	return status
}

func (n *Node) addLocalFigures(status *dcb.Status) {
	// A survey reports the machines that do not answer.
	ignored := &health.Snapshot{}
	stored := queryActor(ignored, n.replica, (*conversion.Store).Status)
	lanes := make([]lane.Status, len(n.lanes))
	for index, gateway := range n.lanes {
		lanes[index] = queryActor(ignored, gateway, (*lane.Lane).Status)
	}
	status.Node, status.Version, status.HotTags = string(n.info.ID), n.config.Version, mergeHotTags(lanes)
	status.InDoubtCount, status.OldestInDoubtSeconds = stored.InDoubtCount, stored.OldestInDoubt.Seconds()
}

func mergeHotTags(lanes []lane.Status) []dcb.HotTag {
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
