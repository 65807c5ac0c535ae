package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file starts the moves that lead from the map to the target layout.

// step replaces source, or adds a replica if that is empty.
type step struct {
	source, learner protocol.NodeID
	// overlapChange is negative if the step spreads the partition further. That of a repair is the learner's overlap.
	overlapChange              int
	isRepair, isInTargetLayout bool
}

// isNeeded reports whether the step lets the partition survive more faults. It may then use a node outside the target layout.
func (s step) isNeeded() bool { return s.isRepair || s.overlapChange < 0 }

func (p *movePlanner) newStep(m *protocol.ClusterMap, index int, source protocol.NodeID, learner *protocol.Node) step {
	remaining := make([]failureDomain, 0, ReplicaCount)
	for _, id := range m.Partitions[index].Replicas {
		if node := m.FindNode(id); id != source && !needsReplacement(node) {
			remaining = append(remaining, getFailureDomain(node))
		}
	}
	next := step{
		source: source, learner: learner.ID, overlapChange: getFailureDomain(learner).measureOverlap(remaining),
		isRepair: source == "" || needsReplacement(m.FindNode(source)), isInTargetLayout: slices.Contains(p.targetLayout[index], learner.ID),
	}
	if !next.isRepair {
		next.overlapChange -= getFailureDomain(m.FindNode(source)).measureOverlap(remaining)
	}
	return next
}

// reviewLayout replaces the target layout if the nodes have changed, and returns the moves to start. Each one repairs a partition, or spreads it further, or
// brings it nearer to the target layout without narrowing its spread, so the moves end.
// One that leaves a full disk is undone only once that has capacity for it, and for appends. Repairs come first, and while one lacks space no move merely balances.
func (p *movePlanner) reviewLayout(m *protocol.ClusterMap) (moves []protocol.Move) {
	if p.targetLayout == nil {
		p.targetLayout = planLayout(m, getHostLimits(m, getLayout(m)))
	} else if p.targetLayoutVersion != m.Version {
		if limits := getHostLimits(m, p.targetLayout); !p.targetLayout.isValid(m, limits) {
			p.targetLayout = planLayout(m, limits)
		}
	}
	p.targetLayoutVersion = m.Version
	space, isRepairWithheld := newSpaceTable(m, p.progress), false
	p.withheld, p.withheldBytes = nil, 0
	for _, isRepairPass := range []bool{true, false} {
		for index := range m.Partitions {
			partition := &m.Partitions[index]
			if _, isRepair := findRepair(m, partition.Replicas); isRepair != isRepairPass || isMoving(partition) || space.learnerCount >= maxLearnerCount || space.copyBytes[index] < 0 {
				continue
			}
			switch next, isWithheld := p.chooseStep(m, index, space); {
			case isWithheld:
				p.withheld, p.withheldBytes = append(p.withheld, index), max(p.withheldBytes, space.copyBytes[index])
				isRepairWithheld = isRepairWithheld || isRepairPass
			case next != nil && (next.isNeeded() || !isRepairWithheld):
				space.startLearner(next.learner, index)
				space.leavingCounts[next.source]++
				moves = append(moves, protocol.Move{
					Kind: protocol.MoveStart, Partition: protocol.PartitionID(index), Learner: next.learner, Source: next.source, ChangedVersion: partition.ChangedVersion,
				})
			}
		}
	}
	return moves
}

// chooseStep returns the best step whose learner has capacity, or nil. It waits for a better learner
// that has other copies to finish, since their sizes are upper estimates. isWithheld is set if a needed step fits nowhere.
func (p *movePlanner) chooseStep(m *protocol.ClusterMap, index int, space *spaceTable) (next *step, isWithheld bool) {
	steps := p.listSteps(m, index, space)
	slices.SortStableFunc(steps, func(a, b step) int {
		return cmp.Or(a.overlapChange-b.overlapChange, compareBools(b.isInTargetLayout, a.isInTargetLayout))
	})
	for _, candidate := range steps {
		learnerCount := len(space.learners[candidate.learner])
		if p.canLearn(m.FindNode(candidate.learner)) && space.hasCapacity(candidate.learner, index) && learnerCount < maxLearnersPerNode {
			return &candidate, false
		} else if learnerCount > 0 {
			return nil, false
		}
	}
	return nil, slices.ContainsFunc(steps, step.isNeeded)
}

// findRepair returns a dead or else a retiring replica. If one is only missing, source is empty.
func findRepair(m *protocol.ClusterMap, replicas []protocol.NodeID) (source protocol.NodeID, isRepair bool) {
	for _, id := range replicas {
		if node := m.FindNode(id); node.Dead || source == "" && needsReplacement(node) {
			source = id
		}
	}
	return source, source != "" || len(replicas) < ReplicaCount
}

// listSteps returns the allowed moves of a partition to running nodes. While a replica is down, only a repair is allowed.
func (p *movePlanner) listSteps(m *protocol.ClusterMap, index int, space *spaceTable) (steps []step) {
	replicas, targetLayout := m.Partitions[index].Replicas, p.targetLayout[index]
	// At most half of its replicas leave a full disk at a time, since the others may then fit.
	isEvacuated := func(id protocol.NodeID) bool {
		return p.needsEvacuation(id) && 2*space.leavingCounts[id] < len(p.progress[id].partitions)
	}
	sources := slices.DeleteFunc(slices.Clone(replicas), func(id protocol.NodeID) bool { return slices.Contains(targetLayout, id) && !isEvacuated(id) })
	if source, isRepair := findRepair(m, replicas); isRepair {
		sources = []protocol.NodeID{source}
	} else if slices.ContainsFunc(replicas, func(id protocol.NodeID) bool { return m.FindNode(id).Down }) {
		return nil
	}
	for _, source := range sources {
		for _, id := range slices.Concat(targetLayout, space.listNodesByFreeSpace()) {
			if learner := m.FindNode(id); isEligible(learner, protocol.RoleStorage) && !slices.Contains(replicas, learner.ID) {
				if next := p.newStep(m, index, source, learner); next.isNeeded() || (next.isInTargetLayout || isEvacuated(source)) && next.overlapChange == 0 {
					steps = append(steps, next)
				}
			}
		}
	}
	return steps
}

func (p *movePlanner) listWarnings() []dcb.Problem {
	if len(p.withheld) == 0 {
		return nil
	}
	return []dcb.Problem{{
		Description: fmt.Sprintf("as the leader, it withholds the repair or spread of %d partitions: no suitable node has disk space for a further replica of up to %s, and for appends",
			len(p.withheld), humanize.IBytes(uint64(p.withheldBytes))),
		Action: "start the nodes that are down, add a storage node in each zone that lacks space, or enlarge the disks. A move leaves free a quarter of the node's data, plus 192 MiB",
	}}
}
