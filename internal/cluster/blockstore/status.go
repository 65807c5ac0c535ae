package blockstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// noProgressTimeout without a usable reply to a transfer is reported as a problem.
const noProgressTimeout = 3 * time.Second

// Health is the part of Status whose cost does not depend on the load.
type Health struct {
	// Ready is true when the store is open and every partition, unless it is a learner, is current.
	// It is false until all known damage is repaired.
	Ready bool
	// HasCompleteLog is Ready, except that the index may still be behind the log.
	HasCompleteLog bool
	// Partitions holds the partitions in whose quorum the node is.
	Partitions map[protocol.PartitionID]PartitionHealth
	// AppliedPosition is the lowest applied position among those partitions.
	AppliedPosition uint64
	// LogEnd and DurableLogEnd are addresses in the log.
	LogEnd, DurableLogEnd uint64
	DiskFull              bool
	// RefusesBlocks is set while the memtables are full, and disk operations such as their flushes fail.
	RefusesBlocks bool
	// Problems and Warnings do not name the node. Despite Warnings it serves reads.
	Problems, Warnings []dcb.Problem
}

// PartitionHealth describes one replica.
type PartitionHealth struct {
	// Durable is the position through which the replica is complete on disk.
	Durable uint64
	// IsAcknowledging is true if the node's acknowledgments count for the partition.
	IsAcknowledging bool
	IsDamaged       bool
	// RefusesLookups is set if the replica cannot look up a key, as every append with one needs.
	RefusesLookups bool
}

// Status is a snapshot of a store for operators.
type Status struct {
	Health
	// PartitionCount counts Partitions, and ReadyPartitionCount those that are acknowledging.
	PartitionCount, ReadyPartitionCount int
	// InDoubtCount counts the prepared rows that are neither committed nor fenced. OldestInDoubt is the age of the oldest.
	InDoubtCount  int
	OldestInDoubt time.Duration
	// IsOpen is set once the store has read its files, which it does with its first view. Until then the counts are unknown.
	IsOpen bool
	// PendingErasureCount counts the erased events whose bytes the log may still have. A purge without any counts as 1.
	PendingErasureCount int
	// HasErasures is set once the store has applied a tombstone, or learned of an erasure without matches.
	HasErasures bool
	// TransferredBytes sums the blocks that peers have sent since the start.
	TransferredBytes uint64
}

// GetHealth must be called as a step of the machine.
func (s *Store) GetHealth() Health {
	health := Health{Partitions: map[protocol.PartitionID]PartitionHealth{}}
	if s.view == nil || s.hasFailed {
		return health
	}
	health.Problems, health.DiskFull = s.listProblems(s.indexer.lagging), s.writer.isDiskFull()
	health.Ready, health.AppliedPosition = len(health.Problems) == 0, s.history.listed.reached.Position
	// A lack of descriptors often hits all nodes at once, and each still serves what it has open.
	if problems := s.listDiskErrorProblems(); problems != nil {
		health.Problems, health.Ready = append(health.Problems, problems...), health.Ready && !durablefs.IsDeviceError(s.disk.latest)
		health.RefusesBlocks = s.indexer.index.IsBacklogged()
	}
	health.HasCompleteLog = health.Ready || s.indexer.lagging != nil && len(s.listProblems(nil))+len(s.listDiskErrorProblems()) == 0
	health.LogEnd, health.DurableLogEnd = s.log.GetEnd(), s.log.GetDurableEnd()
	if health.DiskFull {
		health.Warnings = []dcb.Problem{{
			Description: fmt.Sprintf("the disk of %s is full, so it refuses appends", s.config.Directory),
			Action:      fmt.Sprintf("free more than %d MiB, and check the free inodes and the quota; the node resumes by itself", s.getMinFreeBytes()>>20),
		}}
	}
	s.directory.updateDurablePositions()
	damaged := s.repairer.findDamagedPartitions()
	for _, g := range s.groups {
		if !g.isReplica {
			continue
		}
		health.AppliedPosition = min(health.AppliedPosition, g.getApplied())
		for id := range iteratePartitions(g.partitions) {
			var partition protocol.PartitionSet
			partition.Add(id)
			health.Partitions[id] = PartitionHealth{
				Durable: s.directory.partitions[id].durable, IsAcknowledging: s.isCurrent(g) && !s.uncompared.Contains(id), IsDamaged: damaged.Contains(id),
				RefusesLookups: !s.canAnswer(partition, 0) || !s.indexer.canLookUp(partition, 0),
			}
		}
	}
	return health
}

// Status must be called as a step of the machine.
func (s *Store) Status() Status {
	status := Status{Health: s.GetHealth(), IsOpen: s.view != nil, TransferredBytes: s.fetcher.transferredBytes}
	for _, partition := range status.Partitions {
		if status.PartitionCount++; partition.IsAcknowledging {
			status.ReadyPartitionCount++
		}
	}
	status.InDoubtCount, status.OldestInDoubt = s.prepared.countInDoubtRows()
	for _, targets := range s.erasures.getMask() {
		status.PendingErasureCount += len(targets)
	}
	if s.view != nil && !s.hasFailed && !s.eraser.isIdle() {
		status.PendingErasureCount = max(status.PendingErasureCount, 1)
	}
	status.HasErasures = s.erasures.lastTombstone > 0 || s.view != nil && s.view.Map.PurgeVersion > 0
	return status
}

// listProblems returns all reasons for which the node is not ready. unindexed has the partitions that wait for the index.
func (s *Store) listProblems(unindexed protocol.PartitionSet) (problems []dcb.Problem) {
	addProblem := func(partitions protocol.PartitionSet, description, action string) {
		if partitions != nil {
			problems = append(problems, dcb.Problem{Description: fmt.Sprintf("partitions %v %s", listPartitions(partitions), description), Action: action})
		}
	}
	var blocked, catchingUp, learners protocol.PartitionSet
	addBlocked := func(fetch *rangeFetch) {
		if fetch != nil && s.env.Now() >= fetch.plannedAt+noProgressTimeout {
			blocked = uniteSets(blocked, fetch.findFailingPartitions(splitFailureCount))
		}
	}
	for _, g := range s.groups {
		addBlocked(g.fetch)
		// An outgoing replica may have held one of only two copies of an append. Until it has that again, no other disk may be lost.
		if !s.isCurrent(g) {
			catchingUp = uniteSets(catchingUp, g.partitions)
		}
	}
	for _, r := range s.fetcher.replacements {
		addBlocked(r.rangeFetch)
	}
	for _, id := range slices.DeleteFunc(listPartitions(s.hosted), func(id protocol.PartitionID) bool { return !s.isLearner(id) }) {
		learners.Add(id)
	}
	if problems = s.repairer.listProblems(); len(s.erasures.unreadAddresses) > 0 {
		addProblem(s.hosted, "serve no events that precede the damaged part of the log, because that may have their tombstones", "wait until that damage is repaired")
	}
	mismatched := s.comparer.findMismatchedPartitions()
	addProblem(subtractSets(s.uncompared, mismatched), "are comparing the records of an earlier data format with all their other replicas", "wait, and start each of those replicas or drain the lost ones")
	addProblem(mismatched, "have other records than another replica, because the voters lost commits under an earlier release", "keep a copy of each replica's data directory, and choose a version as docs/concepts.md describes under \"Divergent history\"")
	addProblem(blocked, "need records that no reachable replica has", s.describeAction(blocked, "start or reconnect their other replicas"))
	addProblem(subtractSets(uniteSets(catchingUp, unindexed), learners), "are catching up", "wait, and keep their other replicas running")
	return problems
}
