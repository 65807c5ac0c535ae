package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/membership"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
)

// RestoreProblem describes each node of a cluster that is being restored.
const RestoreProblem = "it refuses clients, because a restore or import has not finished"

// StorageCutProblem describes a gateway whose probes of the storage nodes fail.
const StorageCutProblem = "its gateway reaches too few of the running storage nodes"

// Snapshot is the state of a node's other machines. A role that it lacks has a zero status.
type Snapshot struct {
	Membership membership.Status
	Sequencer  sequencer.Status
	Replica    blockstore.Health
	// Faults and Warnings are the problems that no machine knows of. Like a
	// problem of a machine, a fault makes the node not ready.
	Faults, Warnings []dcb.Problem
	Standby          *protocol.StandbyReport
}

// listFaults returns the problems that make the node not ready.
func (s *Snapshot) listFaults() []dcb.Problem {
	return slices.Concat(s.Faults, s.Membership.Problems, s.Sequencer.Problems, s.Replica.Problems)
}

// evidence is what a check has learned. The pointers are nil until they arrive.
type evidence struct {
	barrier *protocol.Barrier
	// snapshot is the latest one. logEnd is the end of the record log in the first.
	snapshot         *Snapshot
	logEnd           uint64
	unreachablePeers []protocol.NodeID
}

func (e *evidence) recordSnapshot(snapshot *Snapshot) {
	if e.snapshot == nil {
		e.logEnd = snapshot.Replica.LogEnd
	}
	e.snapshot = snapshot
}

// buildReport evaluates node id as if its check, which may last for timeout, ended now.
func (e *evidence) buildReport(id protocol.NodeID, timeout time.Duration) *protocol.HealthReport {
	report := &protocol.HealthReport{Node: id, UnreachablePeers: slices.Clone(e.unreachablePeers)}
	if e.barrier != nil {
		report.Leader, report.Head = e.barrier.Leader, e.barrier.Head
	}
	s := e.snapshot
	if s == nil {
		addProblem(report, fmt.Sprintf("its state machines did not answer within %v", timeout),
			"check its processor and disk load, and restart it if the problem persists")
		return report
	}
	if report.Standby = s.Standby; e.barrier == nil {
		report.Head = max(s.Sequencer.Head, s.Replica.AppliedPosition)
	}
	for _, fault := range s.listFaults() {
		report.Problems = append(report.Problems, protocol.NewHealthProblem(fault))
	}
	if view := s.Membership.View; view != nil {
		report.Incarnation = view.Incarnation
		e.evaluateReplica(report, view.Map, timeout)
		e.evaluateBarrier(report, view.Map, timeout)
		if view.Map.Restore.IsInProgress() {
			addProblem(report, RestoreProblem,
				"wait for it, or repeat its command if it was interrupted. `tagstore cancel-restore` accepts the incomplete history instead")
		}
	}
	report.IsReady = e.barrier != nil && report.Incarnation != 0 && len(report.Problems) == 0
	for _, warning := range slices.Concat(s.Sequencer.Warnings, s.Replica.Warnings, s.Warnings) {
		report.Problems = append(report.Problems, protocol.NewHealthProblem(warning))
	}
	if skew := s.Sequencer.TimestampSkew; skew > 0 {
		addProblem(report, fmt.Sprintf("the last timestamp is %v ahead of the voters' clocks, so new events get that one until then", skew.Round(time.Second)),
			"correct the clocks if they are behind. Otherwise wait, or import an export into a new cluster without --keep-positions, which replaces all timestamps")
	}
	return report
}

func addProblem(report *protocol.HealthReport, description, action string) {
	report.Problems = append(report.Problems, protocol.HealthProblem{Description: description, Action: action})
}

func (e *evidence) evaluateBarrier(report *protocol.HealthReport, clusterMap *protocol.ClusterMap, timeout time.Duration) {
	s := e.snapshot
	switch {
	case e.barrier == nil && len(s.Membership.Problems)+len(s.Sequencer.Problems) > 0:
		// Those problems state the cause.
	case e.barrier == nil:
		addProblem(report, fmt.Sprintf("no sequencer leader committed its request within %v", timeout),
			fmt.Sprintf("check that a majority of the voters %v is running, reachable and has free disk space", clusterMap.ListVotingNodes()))
	case clusterMap.Version < e.barrier.MapVersion:
		addProblem(report, fmt.Sprintf("it has version %d of the cluster map, and the leader has %d", clusterMap.Version, e.barrier.MapVersion),
			"wait; if it persists, check its connection to the leader")
	case clusterMap.HasVote(report.Node) && s.Sequencer.DurableIndex < e.barrier.Index:
		addProblem(report, fmt.Sprintf("its sequencer log is %d entries behind the leader's", e.barrier.Index-s.Sequencer.DurableIndex),
			"keep the other voters running; if it persists, check its disk and its connection to the leader")
	}
}

// evaluateReplica takes the hosted partitions from clusterMap, so that one which
// the replica has not opened yet counts as behind.
func (e *evidence) evaluateReplica(report *protocol.HealthReport, clusterMap *protocol.ClusterMap, timeout time.Duration) {
	state := &e.snapshot.Replica
	isStalled := state.DurableLogEnd < e.logEnd
	behindCount, lagAction := 0, "keep their other replicas running until it has caught up; if it does not advance, check that its `roles` include storage"
	for index := range clusterMap.Partitions {
		if !slices.Contains(clusterMap.Partitions[index].Replicas, report.Node) {
			continue
		}
		id := protocol.PartitionID(index)
		partition := state.Partitions[id]
		isWritable := partition.IsAcknowledging && !state.DiskFull && !state.RefusesBlocks && !isStalled
		if partition.RefusesLookups {
			report.Unindexed.Add(id)
		}
		if isWritable {
			report.Writable.Add(id)
		}
		if partition.Durable < report.Head || !partition.IsAcknowledging {
			behindCount++
			report.Lag = max(report.Lag, report.Head-min(partition.Durable, report.Head))
			if len(clusterMap.Partitions[index].Replicas) == 1 {
				lagAction = "it has the only replica: if it does not advance, restart it with its previous data directory and `roles`, or restore a backup into a new cluster"
			}
		} else if isWritable && !partition.IsDamaged && e.barrier != nil {
			report.Current.Add(id)
		}
	}
	if isStalled && !state.DiskFull {
		addProblem(report, fmt.Sprintf("a write to its record log has not completed within %v", timeout), "check its disk")
	}
	if behindCount > 0 && (report.Lag > 0 || len(state.Problems) == 0) {
		addProblem(report, fmt.Sprintf("%d of its partitions are up to %d events behind", behindCount, report.Lag), lagAction)
	}
}
