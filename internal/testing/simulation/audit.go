package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file holds the checks that follow the end of the faults.

const (
	// recoveryTimeout bounds each stage of recovery, in simulated time.
	recoveryTimeout = 60 * time.Second
	// answerTimeout bounds the time for which a gateway leaves a call unanswered.
	answerTimeout = 15 * time.Second
	// inDoubtTimeout is the promised bound on the life of an in-doubt record.
	inDoubtTimeout = 5 * time.Second
)

// auditorAddress is a sender outside the cluster.
var auditorAddress = protocol.Address{Node: "auditor", Actor: protocol.ActorReplica}

// auditCluster ends the faults, demands progress, and checks all recorded answers.
func (c *cluster) auditCluster() {
	c.writeTrace("faults end")
	c.endFaults()
	c.waitUntil(recoveryTimeout, func() error { return c.checkProcesses((*process).checkNoFailedSync) })
	// A process that has just stopped for that reason starts again.
	c.endFaults()
	c.waitUntilReady()
	c.clients.isRunning = false
	c.waitUntil(recoveryTimeout, c.checkConvergence)
	for _, p := range c.listProcesses() {
		c.demandProgress(p)
	}
	c.auditApplications()
	c.waitUntil(answerTimeout, func() error { return c.checkProcesses((*process).checkCallsAnswered) })
	// A delayed heartbeat renews the lease of a dead gateway, so those must have arrived too.
	c.waitUntil(max(0, c.network.lastLeaseRenewal-c.now)+inDoubtTimeout, func() error { return c.checkProcesses((*process).checkNothingInDoubt) })
	c.waitUntil(recoveryTimeout, func() error { return c.checkProcesses((*process).checkFeedTrimmed) })
	c.waitUntil(answerTimeout, func() error { return c.checkProcesses((*process).checkNoLockWaiters) })
	c.waitUntil(recoveryTimeout, c.checkReplicaContents)
	c.auditErasures()
	c.waitUntil(recoveryTimeout, c.checkHealthRestored)
	if c.clients.history.HasClockJumped {
		c.synchronizeClocks()
		c.waitUntil(answerTimeout, c.checkHealthRestored)
	}
	c.waitUntil(recoveryTimeout, c.recordFinalLog)
	if c.err != nil {
		return
	}
	c.checkQuorumValidity()
	report := c.clients.history.Check(nil)
	for name, count := range report.OperationCounts {
		c.counters[name] += count
	}
	if err := report.Err(); err != nil {
		c.reportViolation("%w", err)
	}
}

func (c *cluster) waitUntilReady() {
	operatorTime := c.now + recoveryTimeout/2
	c.waitUntil(recoveryTimeout, func() error {
		if c.now >= operatorTime {
			c.replaceAwaitedNodes()
		}
		return c.checkProcesses((*process).checkReadiness)
	})
}

func (c *cluster) checkProcesses(check func(*process) error) error {
	for _, p := range c.listProcesses() {
		if err := check(p); err != nil {
			return err
		}
	}
	return nil
}

// checkConvergence returns nil if all members are ready and no change of placement is unfinished.
func (c *cluster) checkConvergence() error {
	clusterMap := c.observer.latestMap
	expectedVoters := placement.ChooseVoters(clusterMap)
	for _, member := range clusterMap.Nodes {
		if n := c.findNode(member.ID); member.Draining || n.isRetired && c.isHost(n) || c.isVoter(n) != slices.Contains(expectedVoters, member.ID) {
			return fmt.Errorf("the roles of %s are not final in %v", member.ID, describedMap{clusterMap})
		}
	}
	for index, partition := range clusterMap.Partitions {
		if partition.Learner != "" || partition.Outgoing != "" {
			return fmt.Errorf("partition %d is moving in %v", index, describedMap{clusterMap})
		}
	}
	return cmp.Or(c.checkVoterRedundancy(), c.checkProcesses((*process).checkReadiness))
}

// checkVoterRedundancy does not use placement.ChooseVoters, so it detects a wrong choice too.
func (c *cluster) checkVoterRedundancy() error {
	clusterMap := c.observer.latestMap
	candidates := slices.DeleteFunc(c.listMembers(), func(n *node) bool { return n.info.Roles&protocol.RoleSequencer == 0 })
	hasSpare := slices.ContainsFunc(candidates, func(n *node) bool { return !c.isVoter(n) })
	for _, voter := range clusterMap.Voters {
		if voter.Learner || hasSpare && c.findNode(voter.Node).isRetired {
			return fmt.Errorf("%s is a learner, or a dead voter that has a replacement, in %v", voter.Node, describedMap{clusterMap})
		}
	}
	// Each simulated node has its own machine.
	for _, groupSize := range []int{3, 5} {
		if len(candidates) >= groupSize && len(clusterMap.Voters) < groupSize {
			return fmt.Errorf("expected %d voters in %v", groupSize, describedMap{clusterMap})
		}
	}
	return nil
}

// waitForAnswer advances time until a running gateway must have answered.
func waitForAnswer[Result any](c *cluster, answer *outcome[Result]) (Result, error) {
	for deadline := c.now + answerTimeout; errors.Is(answer.err, errUnanswered) && c.now < deadline; {
		c.advanceTime(time.Millisecond)
	}
	return answer.result, answer.err
}

// demandProgress makes each lane of p commit an append that needs a quorum of every partition.
func (c *cluster) demandProgress(p *process) {
	for _, lane := range p.lanes {
		c.waitUntil(recoveryTimeout, func() error {
			if p.hasEnded {
				return nil
			}
			request := c.buildAppend("progress")
			request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Types: []string{request.Events[0].Type}}, MaxCount: new(uint64(math.MaxUint32))}}
			_, err := waitForAnswer(c, c.submitAppend(lane, request))
			return err
		})
	}
}

func (p *process) checkNoFailedSync() error {
	if p.mount.HasFailedSync {
		return fmt.Errorf("%s still runs after a failed fsync", p.node.info.ID)
	}
	return nil
}

func (p *process) checkCallsAnswered() error {
	for _, lane := range p.lanes {
		if lane.unansweredCount > 0 {
			return fmt.Errorf("a gateway of %s has %d unanswered calls", p.node.info.ID, lane.unansweredCount)
		}
	}
	return nil
}

func (p *process) checkNothingInDoubt() error {
	if p.replica != nil && p.replica.Status().InDoubtCount > 0 {
		return fmt.Errorf("%s has in-doubt records: %+v", p.node.info.ID, p.replica.Status())
	}
	return nil
}

func (p *process) checkFeedTrimmed() error {
	if p.cluster.isVoter(p.node) && p.sequencer.Status().FeedCommitCount > 0 {
		return fmt.Errorf("%s has untrimmed commits: %+v", p.node.info.ID, p.sequencer.Status())
	}
	return nil
}

// checkReplicaContents returns nil if every replica, not just a majority, serves
// exactly the committed records of its partition.
func (c *cluster) checkReplicaContents() error {
	for index, partition := range c.observer.latestMap.Partitions {
		id := protocol.PartitionID(index)
		expected := slices.DeleteFunc(c.observer.listCommits(), func(a *attempt) bool { return !slices.Contains(a.partitions, id) })
		for _, replica := range partition.Replicas {
			if err := c.checkReplicaContent(c.findNode(replica), id, expected); err != nil {
				return fmt.Errorf("partition %d on %s: %w", id, replica, err)
			}
		}
	}
	return nil
}

// recordFinalLog adds all events to the history, or none if a page fails.
func (c *cluster) recordFinalLog() error {
	var events []dcb.SequencedEvent
	for request, hasMore := (dcb.ReadRequest{}), true; hasMore; {
		page, err := waitForAnswer(c, c.submitRead(drawElement(c.random, c.listLanes()...), new(request)))
		if err != nil {
			return fmt.Errorf("read the final log: %w", err)
		}
		events, request, hasMore = append(events, page.Events...), request.ContinueAfter(&page), page.HasMore
	}
	if !slices.IsSortedFunc(events, func(a, b dcb.SequencedEvent) int { return a.Timestamp.Compare(b.Timestamp) }) {
		c.reportViolation("the timestamps of the final log decrease")
	}
	for _, check := range c.clients.logChecks {
		if err := check(events); err != nil {
			c.reportViolation("%w", err)
		}
	}
	c.clients.history.RecordLog(events)
	return nil
}
