package health

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// SmallClusterNodeCount is the largest cluster in which a survey tests the link
// between every two nodes. In a larger one it tests those between voters.
const SmallClusterNodeCount = 16

// stage is how far a check has come.
type stage int

const (
	stageStarted stage = iota
	// stageBarrier: the barrier has committed.
	stageBarrier
	// stageReady: the node has also caught up with it, and has no fault.
	stageReady
	// stagePeers: every peer has also returned a ping.
	stagePeers
)

// waiter is answered when its check reaches stage, or times out.
type waiter struct {
	stage  stage
	answer func(*check)
}

// check collects evidence on this node, all of it newer than the arrival of waiters.
type check struct {
	exchange
	evidence
	waiters []waiter
}

func (k *check) hasWaiter(expected stage) bool {
	return slices.ContainsFunc(k.waiters, func(w waiter) bool { return w.stage == expected })
}

func (c *Checker) addRemoteWaiter(added waiter) {
	if len(c.checkWaiters) < maxRemoteWaiterCount {
		c.checkWaiters = append(c.checkWaiters, added)
	}
}

func (c *Checker) relayBarrier(from protocol.Address, request *protocol.BarrierRequest) {
	c.addRemoteWaiter(waiter{stageBarrier, func(finished *check) {
		if finished.barrier != nil {
			relayed := *finished.barrier
			relayed.ID = request.ID
			c.env.Send(from, &relayed)
		}
	}})
}

func (c *Checker) findCheck(id uint64) *check {
	if index := slices.IndexFunc(c.checks, func(k *check) bool { return k.id == id }); index >= 0 {
		return c.checks[index]
	}
	return nil
}

func (c *Checker) handleBarrier(barrier *protocol.Barrier) {
	if k := c.findCheck(barrier.ID); k != nil && k.barrier == nil {
		k.barrier = barrier
	}
}

func (c *Checker) handlePing(from protocol.Address, ping *protocol.HealthPing) {
	if !ping.IsReply {
		c.env.Send(from, &protocol.HealthPing{ID: ping.ID, IsReply: true})
	} else if k := c.findCheck(ping.ID); k != nil {
		k.unreachablePeers = slices.DeleteFunc(k.unreachablePeers, func(id protocol.NodeID) bool { return id == from.Node })
	}
}

func (c *Checker) flushChecks() {
	if len(c.checkWaiters) > 0 && c.env.Now() >= c.nextCheckAt {
		c.startCheck()
	}
	c.checks = slices.DeleteFunc(c.checks, c.advanceCheck)
	c.startSnapshotIfDue()
}

func (c *Checker) startCheck() {
	started := &check{exchange: c.startExchange(checkTimeout), waiters: c.checkWaiters}
	if started.hasWaiter(stagePeers) {
		started.unreachablePeers = c.listPeers()
	}
	c.checks, c.checkWaiters, c.nextCheckAt = append(c.checks, started), nil, c.env.Now()+pollInterval
}

// listPeers returns the nodes that this one needs once another node has stopped.
func (c *Checker) listPeers() (peers []protocol.NodeID) {
	if c.view == nil {
		return nil
	}
	clusterMap, self := c.view.Map, c.getNodeID()
	isSmall := len(clusterMap.Nodes) <= SmallClusterNodeCount
	if !isSmall && !clusterMap.HasVote(self) {
		return nil
	}
	for index := range clusterMap.Nodes {
		node := &clusterMap.Nodes[index]
		if node.ID != self && !node.Down && (clusterMap.HasVote(node.ID) || isSmall && node.Roles&protocol.RoleStorage != 0) {
			peers = append(peers, node.ID)
		}
	}
	return peers
}

// advanceCheck reports whether every waiter of k has been answered.
func (c *Checker) advanceCheck(k *check) (isFinished bool) {
	// A process that has not registered can learn nothing by waiting.
	hasEnded := c.env.Now() >= k.deadline || k.snapshot != nil && k.snapshot.Membership.View == nil
	reached := c.getStage(k)
	k.waiters = slices.DeleteFunc(k.waiters, func(w waiter) bool {
		isDue := hasEnded || reached >= w.stage
		if isDue {
			w.answer(k)
		}
		return isDue
	})
	if len(k.waiters) > 0 && c.view != nil {
		c.sendIfDue(&k.exchange, barrierResendInterval, func() { c.sendCheckRequests(k) })
	}
	return len(k.waiters) == 0
}

func (c *Checker) getStage(k *check) stage {
	switch {
	case k.barrier == nil:
		return stageStarted
	case !c.buildReport(k).IsReady:
		return stageBarrier
	case len(k.unreachablePeers) > 0:
		return stageReady
	default:
		return stagePeers
	}
}

// IsReadyExceptForRestore reports whether the node of report is ready, or would be without an unfinished restore.
// RestoreProblem is the last of the problems that make a node not ready.
func IsReadyExceptForRestore(report *protocol.HealthReport) bool {
	return report.IsReady || report.Incarnation != 0 && len(report.Problems) > 0 && report.Problems[0].Description == RestoreProblem
}

func (c *Checker) buildReport(k *check) *protocol.HealthReport {
	return k.buildReport(c.getNodeID(), c.scaleTimeout(checkTimeout))
}

func (c *Checker) sendCheckRequests(k *check) {
	for _, peer := range k.unreachablePeers {
		c.env.Send(protocol.GetAgentAddress(peer), &protocol.HealthPing{ID: k.id})
	}
	if k.barrier != nil {
		return
	}
	request := &protocol.BarrierRequest{ID: k.id}
	// A relayed request is not relayed again, so nodes with different maps form no cycle.
	if relay := c.chooseRelay(c.getNodeID(), k.sendCount); relay != "" && !k.hasWaiter(stageBarrier) {
		c.env.Send(protocol.GetAgentAddress(relay), request)
		return
	}
	for _, voter := range c.view.Map.Voters {
		if voter.Node == c.view.Leader || k.sendCount > 0 {
			c.env.Send(protocol.GetSequencerAddress(voter.Node), request)
		}
	}
}

// startSnapshotIfDue gives the snapshot only to the checks that have started by now.
func (c *Checker) startSnapshotIfDue() {
	if len(c.checks) == 0 || c.isTakingSnapshot || c.env.Now() < c.nextSnapshotAt {
		return
	}
	c.isTakingSnapshot, c.nextSnapshotAt = true, c.env.Now()+pollInterval
	receivers := slices.Clone(c.checks)
	var snapshot *Snapshot
	c.env.RunInBackground(func() { snapshot = c.takeSnapshot() }, func() {
		c.isTakingSnapshot = false
		for _, k := range receivers {
			k.recordSnapshot(snapshot)
		}
	})
}
