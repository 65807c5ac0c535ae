package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// This file checks health reports against the state of the simulated hardware.
// A report may be pessimistic during faults, but never claims what was false
// for the whole duration of its request.

const (
	// healthRequestInterval is the mean time between two requests.
	healthRequestInterval = 400 * time.Millisecond
	// fullDiskDetectionTimeout exceeds the interval at which a replica measures its free space.
	fullDiskDetectionTimeout = time.Second
)

func (p *process) takeSnapshot() *health.Snapshot {
	snapshot := &health.Snapshot{Membership: p.agent.Status()}
	if p.sequencer != nil {
		snapshot.Sequencer = p.sequencer.Status()
	}
	if p.replica != nil {
		snapshot.Replica = p.replica.GetHealth()
	}
	return snapshot
}

// truth is the state of the cluster at the start of a request.
type truth struct {
	clusterMap    *protocol.ClusterMap
	commits       []*attempt
	faultEndCount int
	processes     map[*node]*process
	endedCount    int
	paused        map[*node]bool
	cutLinks      map[linkID]bool
	// fullSince holds when each disk was first seen to be full.
	fullSince map[*disk.Disk]time.Duration
	time      time.Duration
}

// captureTruth continues fullSince from previous, which may be nil.
func (c *cluster) captureTruth(previous *truth) *truth {
	t := &truth{
		clusterMap: c.observer.latestMap, commits: c.observer.listCommits(), faultEndCount: c.faultEndCount, endedCount: len(c.endedProcesses), time: c.now,
		processes: map[*node]*process{}, paused: map[*node]bool{}, cutLinks: map[linkID]bool{}, fullSince: map[*disk.Disk]time.Duration{},
	}
	for _, n := range c.nodes {
		t.processes[n], t.paused[n] = n.process, n.process != nil && n.process.pauseCount > 0
		if n.disk.Space != disk.SpaceSufficient {
			t.fullSince[n.disk] = c.now
		}
	}
	if previous != nil && previous.faultEndCount == t.faultEndCount {
		maps.Copy(t.fullSince, previous.fullSince)
	}
	for id, route := range c.network.links {
		if route.cutCount > 0 {
			t.cutLinks[id] = true
		}
	}
	return t
}

// wasInactive reports whether n has been stopped or paused ever since start.
func (c *cluster) wasInactive(n *node, start *truth) bool {
	if n.process != start.processes[n] || slices.ContainsFunc(c.endedProcesses[start.endedCount:], func(p *process) bool { return p.node == n }) {
		return false
	}
	return n.process == nil || start.paused[n] && start.faultEndCount == c.faultEndCount
}

func (c *cluster) hadFullDisk(n *node, start *truth) bool {
	since, isFull := start.fullSince[n.disk]
	return isFull && start.faultEndCount == c.faultEndCount && start.time-since >= fullDiskDetectionTimeout
}

// requestHealthReports sends a request to a random process, and repeats that while the clients run.
func (c *cluster) requestHealthReports(previous *truth) {
	if !c.clients.isRunning {
		return
	}
	start := c.captureTruth(previous)
	if p := drawElement(c.random, c.nodes...).process; p != nil && c.drawOneIn(2) {
		c.requestStatus(p, start)
	} else if p != nil {
		c.requestReadiness(p, start)
	}
	c.scheduleAction(c.addJitter(healthRequestInterval), func() { c.requestHealthReports(start) })
}

func (c *cluster) requestReadiness(p *process, start *truth) *outcome[bool] {
	answer := &outcome[bool]{err: errUnanswered}
	p.environments[protocol.ActorMembership].postStep(func() {
		p.checker.CheckNode(func(report *protocol.HealthReport) {
			answer.result, answer.err = report.IsReady, nil
			c.counters[fmt.Sprint("health.ready_", report.IsReady)]++
			if !report.IsReady {
				return
			}
			if err := errors.Join(c.checkLeaderClaim(start), c.checkReadyClaim(p.node, start)); err != nil {
				c.reportViolation("%s claims to be ready, but %w", p.node.info.ID, err)
			}
		})
	})
	return answer
}

func (c *cluster) requestStatus(p *process, start *truth) *outcome[dcb.Status] {
	answer := &outcome[dcb.Status]{err: errUnanswered}
	p.environments[protocol.ActorMembership].postStep(func() {
		p.checker.SurveyCluster(func(status dcb.Status) {
			answer.result, answer.err = status, nil
			c.counters["health."+string(status.Health)]++
			if err := c.checkStatusClaims(&status, start); err != nil {
				c.reportViolation("a status is false, because %w: %+v", err, status)
			}
		})
	})
	return answer
}

func (c *cluster) checkStatusClaims(status *dcb.Status, start *truth) error {
	var errs []error
	if status.Leader != "" {
		errs = append(errs, c.checkLeaderClaim(start))
	}
	if (len(status.Problems) == 0) != (status.Health == dcb.HealthHealthy) {
		errs = append(errs, errors.New("its summary contradicts its problems"))
	}
	for _, described := range status.Nodes {
		if described.State == dcb.NodeReady || status.Health == dcb.HealthHealthy {
			errs = append(errs, c.checkReadyClaim(c.findNode(protocol.NodeID(described.PeerAddress)), start))
		}
	}
	for _, partition := range status.Partitions {
		usableCount := 0
		for _, id := range partition.Replicas {
			if n := c.findNode(protocol.NodeID(id)); !c.wasInactive(n, start) && !c.hadFullDisk(n, start) {
				usableCount++
			}
		}
		if usableCount < partition.CurrentCount || usableCount < len(partition.Replicas) && status.Health == dcb.HealthHealthy {
			errs = append(errs, fmt.Errorf("only %d replicas of partition %d could store a record", usableCount, partition.Partition))
		}
		if usableCount <= len(partition.Replicas)/2 && status.Health != dcb.HealthUnavailable {
			errs = append(errs, fmt.Errorf("partition %d had no quorum", partition.Partition))
		}
	}
	if status.Health == dcb.HealthHealthy && start.faultEndCount == c.faultEndCount && start.clusterMap == c.observer.latestMap {
		for _, from := range start.clusterMap.Voters {
			for _, to := range start.clusterMap.Voters {
				if !from.Learner && !to.Learner && start.cutLinks[linkID{from.Node, to.Node}] {
					errs = append(errs, fmt.Errorf("the link from voter %s to voter %s was cut", from.Node, to.Node))
				}
			}
		}
	}
	return errors.Join(errs...)
}

// checkLeaderClaim requires that a majority of the voters was active.
func (c *cluster) checkLeaderClaim(start *truth) error {
	inactiveCount, voterCount := 0, 0
	for _, voter := range start.clusterMap.Voters {
		if voter.Learner {
			return nil
		}
		if voterCount++; c.wasInactive(c.findNode(voter.Node), start) {
			inactiveCount++
		}
	}
	if start.clusterMap == c.observer.latestMap && inactiveCount > voterCount/2 {
		return fmt.Errorf("%d of %d voters were stopped or paused", inactiveCount, voterCount)
	}
	return nil
}

// checkReadyClaim requires that n was active, and that its disk holds the latest
// commit before start of each partition that it has hosted since then.
func (c *cluster) checkReadyClaim(n *node, start *truth) error {
	id := n.info.ID
	if c.wasInactive(n, start) {
		return fmt.Errorf("%s was stopped or paused", id)
	}
	for index, partition := range start.clusterMap.Partitions {
		if !slices.Contains(partition.Replicas, id) || c.observer.latestMap.Partitions[index].ChangedVersion != partition.ChangedVersion {
			continue
		}
		for _, committed := range slices.Backward(start.commits) {
			if !slices.Contains(committed.partitions, protocol.PartitionID(index)) {
				continue
			}
			if !n.mayHaveLostDataSince(start.time) && !c.holdsDurably(n, committed, protocol.PartitionID(index)) {
				return fmt.Errorf("%s lacks position %d of partition %d", id, committed.position, index)
			}
			break
		}
	}
	return nil
}

// checkHealthRestored returns nil if a status reports no problem except the permanently dead nodes and the clocks that faults have left wrong.
func (c *cluster) checkHealthRestored() error {
	status, err := waitForAnswer(c, c.requestStatus(drawElement(c.random, c.listProcesses()...), c.captureTruth(nil)))
	expectedCount := 0
	if slices.ContainsFunc(status.Nodes, func(n dcb.NodeStatus) bool { return c.findNode(protocol.NodeID(n.PeerAddress)).isRetired }) {
		expectedCount = 1
	}
	if err != nil || len(slices.DeleteFunc(slices.Clone(status.Problems), c.isTrueClockProblem)) != expectedCount {
		return errors.Join(err, fmt.Errorf("the status of %s has the problems %+v", status.Node, status.Problems))
	}
	return nil
}

// isTrueClockProblem reports whether problem names a clock that is ahead of or behind at least half of those of the
// running nodes, or a timestamp that is ahead while a voter's clock is behind the highest that any node has had.
func (c *cluster) isTrueClockProblem(problem dcb.Problem) bool {
	if strings.Contains(problem.Description, "the last timestamp is") {
		return slices.ContainsFunc(c.observer.latestMap.Voters, func(voter protocol.Voter) bool {
			return c.maxWallClockOffset-c.findNode(voter.Node).wallClockOffset > 2*protocol.MaxClockSkew
		})
	}
	if !strings.Contains(problem.Description, "its clock is") {
		return false
	}
	offset, processes, disagreeingCount := c.findNode(protocol.NodeID(problem.Node)).wallClockOffset, c.listProcesses(), 0
	for _, p := range processes {
		skew := offset - p.node.wallClockOffset
		if strings.Contains(problem.Description, "behind the median") {
			skew = -skew
		}
		if skew > protocol.MaxClockSkew {
			disagreeingCount++
		}
	}
	return 2*disagreeingCount >= len(processes)
}

// synchronizeClocks sets all wall clocks to one that no timestamp is ahead of. No clock problem is true afterward.
func (c *cluster) synchronizeClocks() {
	for _, n := range c.nodes {
		n.wallClockOffset = c.maxWallClockOffset
	}
}
