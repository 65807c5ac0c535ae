// Package health answers readiness and status requests.
//
// A report from heartbeats would describe the past: a node that was killed a
// moment ago still looks healthy. So nothing is collected in advance, and every
// claim rests on evidence that is newer than the request:
//
//   - A check (check.go) examines one node. The leader commits a log entry, the
//     barrier, which proves that it can commit and bounds every earlier commit.
//     The node is ready if its voter and its replicas make everything through
//     the barrier durable within checkTimeout. Lag is thus measured in time,
//     and does not depend on the rate of appends.
//   - A survey (survey.go) asks every node for a check. BuildStatus (status.go)
//     treats a node that does not answer as unknown.
//
// Callers share a check or survey only if they arrived before it started. In a
// large cluster the messages follow the heartbeat relays, so no node gains peers
// in proportion to the cluster's size. An idle checker sends nothing.
package health

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// checkTimeout is below the one second that load balancers commonly give a probe.
	checkTimeout = 800 * time.Millisecond
	// surveyTimeout leaves time for the report of a check that times out.
	surveyTimeout = checkTimeout + 400*time.Millisecond
	// barrierResendInterval and surveyResendInterval separate the resends of unanswered requests.
	barrierResendInterval = 100 * time.Millisecond
	surveyResendInterval  = 300 * time.Millisecond
	// pollInterval is the least time between two checks, and between two snapshots.
	// It bounds the log entries that readiness probes cause.
	pollInterval = 20 * time.Millisecond
	// surveyIntervalPerNode spaces the surveys of one node in proportion to their cost.
	surveyIntervalPerNode = 100 * time.Microsecond
	// maxRemoteWaiterCount bounds the requests of peers that share one check. Further ones are dropped.
	maxRemoteWaiterCount = 4096
)

// Checker is the health machine of one process, attached to its membership agent. It has no durable state.
// Its methods must be called as steps of the machine.
type Checker struct {
	// ListDeciders, if set, returns a new slice with the deciders that report to this node.
	ListDeciders func() []protocol.DeciderReport

	env          machine.Environment
	takeSnapshot func() *Snapshot
	// view is nil until the process has registered. tree is nil until it is needed under view.
	view *protocol.View
	tree *placement.RelayTree

	// checkWaiters and surveyWaiters arrived after the latest start of their kind.
	checkWaiters  []waiter
	surveyWaiters []func(dcb.Status)
	checks        []*check
	surveys       []*survey

	nextCheckAt, nextSurveyAt, nextSnapshotAt time.Duration
	isTakingSnapshot                          bool
}

// New returns an idle checker. It calls takeSnapshot as background work.
func New(env machine.Environment, takeSnapshot func() *Snapshot) *Checker {
	return &Checker{env: env, takeSnapshot: takeSnapshot}
}

// CheckNode calls done, as a step of the machine, with a new report on this node.
func (c *Checker) CheckNode(done func(*protocol.HealthReport)) {
	c.checkWaiters = append(c.checkWaiters, waiter{stageReady, func(finished *check) { done(c.buildReport(finished)) }})
}

// SurveyCluster calls done, as a step of the machine, with a new status of the
// cluster. The status may share its slices with those of other callers.
func (c *Checker) SurveyCluster(done func(dcb.Status)) {
	c.surveyWaiters = append(c.surveyWaiters, done)
}

// Step implements machine.Machine.
func (c *Checker) Step(from protocol.Address, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.View:
		c.view, c.tree = message, nil
	case *protocol.BarrierRequest:
		c.relayBarrier(from, message)
	case *protocol.Barrier:
		c.handleBarrier(message)
	case *protocol.HealthPing:
		c.handlePing(from, message)
	case *protocol.HealthRequest:
		c.handleHealthRequest(from, message)
	case *protocol.HealthReply:
		c.handleHealthReply(message)
	}
}

// Flush implements machine.Machine.
func (c *Checker) Flush() {
	c.flushChecks()
	c.flushSurveys()
}

// GetIdleDuration implements machine.Idler.
func (c *Checker) GetIdleDuration() time.Duration {
	if len(c.checkWaiters)+len(c.surveyWaiters)+len(c.checks)+len(c.surveys) > 0 {
		return 0
	}
	return machine.MaxIdleDuration
}

func (c *Checker) getNodeID() protocol.NodeID { return c.env.Address().Node }

func (c *Checker) scaleTimeout(base time.Duration) time.Duration {
	if c.view == nil {
		return base
	}
	return placement.ScaleTimeout(base, len(c.view.Map.Nodes))
}

// chooseRelay returns the relay of node id for a request that was sent
// sendCount times before, or "" if id reports to the leader itself.
func (c *Checker) chooseRelay(id protocol.NodeID, sendCount int) protocol.NodeID {
	if c.view == nil {
		return ""
	}
	if c.tree == nil {
		c.tree = new(placement.NewRelayTree(c.view.Map))
	}
	if relays := c.tree.GetRelays(id); len(relays) > 0 {
		return relays[sendCount%len(relays)]
	}
	return ""
}

// exchange is the schedule of a request that is resent until deadline.
type exchange struct {
	// id is random, so that a reply to an earlier process start matches nothing.
	id                 uint64
	deadline, resendAt time.Duration
	sendCount          int
}

func (c *Checker) startExchange(timeout time.Duration) exchange {
	return exchange{id: c.env.Random().Uint64(), deadline: c.env.Now() + c.scaleTimeout(timeout)}
}

// sendIfDue calls send at the start of e and then once per interval.
func (c *Checker) sendIfDue(e *exchange, interval time.Duration, send func()) {
	if now := c.env.Now(); now >= e.resendAt {
		send()
		e.resendAt, e.sendCount = now+c.scaleTimeout(interval), e.sendCount+1
	}
}
