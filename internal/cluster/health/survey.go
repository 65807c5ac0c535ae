package health

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// survey collects a report from every node.
type survey struct {
	exchange
	waiters   []func(dcb.Status)
	reports   map[protocol.NodeID]*protocol.HealthReport
	clocks    map[protocol.NodeID]clockRange
	startedAt time.Duration
	// view is the one under which awaited was computed.
	view *protocol.View
	// awaited holds the nodes that are not down and have not reported.
	awaited map[protocol.NodeID]bool
}

func (c *Checker) handleHealthRequest(from protocol.Address, request *protocol.HealthRequest) {
	c.addRemoteWaiter(waiter{stagePeers, func(finished *check) {
		report := c.buildReport(finished)
		if c.ListDeciders != nil {
			report.Deciders = selectDeciders(c.ListDeciders())
		}
		c.env.Send(from, &protocol.HealthReply{ID: request.ID, Report: *report, WallTime: c.env.WallTime().UnixMicro()})
	}})
}

func (c *Checker) handleHealthReply(reply *protocol.HealthReply) {
	for _, s := range c.surveys {
		if s.id == reply.ID && len(s.reports) < placement.MaxNodeCount {
			s.reports[reply.Report.Node] = &reply.Report
			s.clocks[reply.Report.Node] = clockRange{reply.WallTime - (c.env.Now() - s.startedAt).Microseconds(), reply.WallTime}
			delete(s.awaited, reply.Report.Node)
		}
	}
}

func (c *Checker) flushSurveys() {
	if now := c.env.Now(); len(c.surveyWaiters) > 0 && now >= c.nextSurveyAt {
		started := &survey{exchange: c.startExchange(surveyTimeout), waiters: c.surveyWaiters, reports: reportTable{}, clocks: map[protocol.NodeID]clockRange{}, startedAt: now}
		c.updateAwaitedNodes(started)
		c.surveys, c.surveyWaiters = append(c.surveys, started), nil
		c.nextSurveyAt = now + max(pollInterval, time.Duration(len(started.awaited))*surveyIntervalPerNode)
	}
	c.surveys = slices.DeleteFunc(c.surveys, c.advanceSurvey)
}

func (c *Checker) updateAwaitedNodes(s *survey) {
	s.view, s.awaited = c.view, map[protocol.NodeID]bool{c.getNodeID(): true}
	for index := 0; c.view != nil && index < len(c.view.Map.Nodes); index++ {
		if node := &c.view.Map.Nodes[index]; !node.Down {
			s.awaited[node.ID] = true
		}
	}
	maps.DeleteFunc(s.awaited, func(id protocol.NodeID, _ bool) bool { return s.reports[id] != nil })
}

// advanceSurvey reports whether the waiters of s have been answered.
func (c *Checker) advanceSurvey(s *survey) (isFinished bool) {
	if s.view != c.view {
		c.updateAwaitedNodes(s)
	}
	if len(s.awaited) > 0 && c.env.Now() < s.deadline {
		c.sendIfDue(&s.exchange, surveyResendInterval, func() { c.sendHealthRequests(s) })
		return false
	}
	addClockProblems(s.reports, s.clocks)
	status := BuildStatus(c.getNodeID(), c.view, s.reports)
	for _, done := range s.waiters {
		done(status)
	}
	return true
}

// sendHealthRequests also asks the nodes that are down, once. The map cannot
// record their return while there is no leader, and the survey then lasts long
// enough for their reports.
func (c *Checker) sendHealthRequests(s *survey) {
	targets := slices.Sorted(maps.Keys(s.awaited))
	for index := 0; s.sendCount == 0 && c.view != nil && index < len(c.view.Map.Nodes); index++ {
		if node := &c.view.Map.Nodes[index]; node.Down && !s.awaited[node.ID] {
			targets = append(targets, node.ID)
		}
	}
	for _, target := range targets {
		to := protocol.GetAgentAddress(target)
		if target != c.getNodeID() {
			to.Via = c.chooseRelay(target, s.sendCount)
		}
		c.env.Send(to, &protocol.HealthRequest{ID: s.id})
	}
}
