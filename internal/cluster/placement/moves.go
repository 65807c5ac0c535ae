package placement

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// maxLearnersPerNode and maxLearnerCount bound the concurrent moves. A node paces
	// its own copies, and receives a record once for all partitions that it copies together.
	maxLearnersPerNode = 64
	maxLearnerCount    = 128
	// reviewInterval is the time after which an unchanged map is examined again, since the free space may have changed.
	reviewInterval = 2 * time.Second
	// catchUpTimeout is how soon a learner must reach a position after the
	// replicas did. It bounds the lag with which a learner is swapped in.
	catchUpTimeout = 5 * time.Second
	// diskFullTimeout is how long a node is no learner after it reported a full
	// disk. It exceeds the time between two reports of a node without partitions.
	diskFullTimeout = 10 * time.Second
	// evacuationDelay is how long the disk of a node stays full before its replicas move away. Reclaiming may free space sooner.
	evacuationDelay = 30 * time.Second
)

// catchUpTarget is the position that a learner must reach before deadline.
type catchUpTarget struct {
	position uint64
	deadline time.Duration
	learner  protocol.NodeID
	// mapVersion is that of the first map in which this leader saw learner. A
	// report under an earlier map may describe a copy that was deleted since.
	mapVersion uint64
}

// fullDisk has the times of the first and the latest of consecutive reports of a full disk.
type fullDisk struct{ firstReportedAt, lastReportedAt time.Duration }

// movePlanner derives the next steps of replica moves from the map and the
// progress reports. Its state is soft: a new leader resumes from the map alone.
type movePlanner struct {
	progress progressTable
	// fullDisks holds the nodes that cannot be learners.
	fullDisks map[protocol.NodeID]fullDisk
	// targets is indexed by partition.
	targets []catchUpTarget
	// targetLayout is the layout that the moves lead to. It is nil until the first review, and valid for the map targetLayoutVersion.
	targetLayout        layout
	targetLayoutVersion uint64
	reviewDueAt         time.Duration
	// withheld lists the partitions that need a repair or a wider spread, and fit on no node. They need up to withheldBytes each.
	withheld      []int
	withheldBytes int64
}

func newMovePlanner(m *protocol.ClusterMap) movePlanner {
	p := movePlanner{progress: progressTable{}, fullDisks: map[protocol.NodeID]fullDisk{}, targets: make([]catchUpTarget, len(m.Partitions))}
	p.observeMap(m)
	return p
}

func (p *movePlanner) observeMap(m *protocol.ClusterMap) {
	p.progress.dropOutdatedReports(m)
	p.reviewDueAt = 0
	for index := range m.Partitions {
		if learner := m.Partitions[index].Learner; learner != p.targets[index].learner {
			p.targets[index] = catchUpTarget{learner: learner, mapVersion: m.Version}
		}
	}
}

func (p *movePlanner) observeProgress(m *protocol.ClusterMap, progress *protocol.NodeProgress, now time.Duration) {
	_, hadReported := p.progress[progress.Node]
	if !p.progress.recordReport(m, progress.Node, &progress.Report) {
		return
	}
	if !hadReported {
		p.reviewDueAt = 0
	}
	if progress.Report.DiskFull {
		p.recordFullDisk(progress.Node, now)
	}
}

func (p *movePlanner) recordFullDisk(id protocol.NodeID, now time.Duration) {
	disk, isKnown := p.fullDisks[id]
	if disk.lastReportedAt = now; !isKnown {
		disk.firstReportedAt = now
	}
	p.fullDisks[id] = disk
}

func (p *movePlanner) hasFullDisk(id protocol.NodeID) bool {
	_, isFull := p.fullDisks[id]
	return isFull
}

// needsEvacuation reports whether replicas should leave node id, because its disk stays full. Its storage must
// report that too, since the sequencer may have another disk.
func (p *movePlanner) needsEvacuation(id protocol.NodeID) bool {
	disk := p.fullDisks[id]
	return p.progress[id].isDiskFull && disk.lastReportedAt-disk.firstReportedAt >= evacuationDelay
}

func (p *movePlanner) expireFullDisks(now time.Duration) {
	for id, disk := range p.fullDisks {
		if now >= disk.lastReportedAt+diskFullTimeout {
			delete(p.fullDisks, id)
		}
	}
}

func (p *movePlanner) canLearn(node *protocol.Node) bool {
	return isEligible(node, protocol.RoleStorage) && !p.hasFullDisk(node.ID) && !p.progress.lacksHeadroom(node.ID)
}

func (p *movePlanner) planMoves(m *protocol.ClusterMap, now time.Duration) []protocol.Move {
	p.expireFullDisks(now)
	var moves []protocol.Move
	if now >= p.reviewDueAt {
		moves, p.reviewDueAt = p.reviewLayout(m), now+reviewInterval
	}
	for index := range m.Partitions {
		partition, id := &m.Partitions[index], protocol.PartitionID(index)
		move := protocol.Move{Partition: id, Learner: partition.Learner, Source: partition.Source, ChangedVersion: partition.ChangedVersion}
		switch {
		case partition.Outgoing != "" && p.canRelease(m, id):
			move.Kind = protocol.MoveRelease
		case partition.Learner == "":
			continue
		case !p.canLearn(m.FindNode(partition.Learner)) || isBlockingRepair(m, partition) || p.isObsolete(m, id):
			move.Kind = protocol.MoveCancel
		case p.knowsPosition(m, id) && p.checkLearnerCaughtUp(partition, id, now):
			move.Kind = protocol.MoveSwap
		default:
			continue
		}
		moves = append(moves, move)
	}
	return moves
}

// isObsolete reports whether a move leads away from the target layout, and neither repairs nor spreads its partition, nor leaves a full disk.
func (p *movePlanner) isObsolete(m *protocol.ClusterMap, id protocol.PartitionID) bool {
	partition := &m.Partitions[id]
	return !slices.Contains(p.targetLayout[id], partition.Learner) && !p.progress[partition.Source].isDiskFull && !p.newStep(m, int(id), partition.Source, m.FindNode(partition.Learner)).isNeeded()
}

// isBlockingRepair reports whether the move replaces a live replica while a
// dead one, which must be replaced first, remains.
func isBlockingRepair(m *protocol.ClusterMap, partition *protocol.Partition) bool {
	if partition.Source == "" || m.FindNode(partition.Source).Dead {
		return false
	}
	for _, id := range partition.Replicas {
		if m.FindNode(id).Dead {
			return true
		}
	}
	return false
}

// canRelease reports whether the outgoing replica's data is redundant: it may
// hold one of only two copies of a record committed before the swap. Dead
// replicas are not awaited, because their repair cannot start before the release.
// The exception is the successor, which holds the replacement copy: without a
// majority it is awaited until the operator drains it. A node without the storage role counts as dead.
// A drained replica that is down or has a full disk is not awaited either, if a running successor has all that the outgoing one had.
// If that replica is the successor, a majority suffices.
func (p *movePlanner) canRelease(m *protocol.ClusterMap, id protocol.PartitionID) bool {
	partition := &m.Partitions[id]
	reachedCount, awaitedCount := 0, 0
	isSuccessorUp := !m.FindNode(partition.Replicas[len(partition.Replicas)-1]).Down
	for index, replica := range partition.Replicas {
		node, isSuccessor := m.FindNode(replica), index == len(partition.Replicas)-1
		switch isDead := node.Dead || node.Roles&protocol.RoleStorage == 0; {
		case isDead && isSuccessor && !node.Draining:
			awaitedCount++
		case isDead:
		case p.progress.hasReached(replica, id, partition.SwapPosition):
			reachedCount++
		case isSuccessor && node.Down && node.Draining:
			awaitedCount++
		case isSuccessor:
			return false
		case (node.Down || p.progress[replica].isDiskFull) && node.Draining && isSuccessorUp:
		default:
			awaitedCount++
		}
	}
	return reachedCount > len(partition.Replicas)/2 || reachedCount > 0 && awaitedCount == 0
}

// knowsPosition reports whether the reports show how far a partition is. The first ones that a new leader gets may be those of a replica
// that lags, or that is still copying what preceded its start. So it needs a majority of the others, or one and the reports of all that run.
func (p *movePlanner) knowsPosition(m *protocol.ClusterMap, id protocol.PartitionID) bool {
	replicas, currentCount, awaitedCount := m.Partitions[id].Replicas, 0, 0
	for _, replica := range replicas {
		switch node := m.FindNode(replica); {
		case !p.progress.hasReached(replica, id, 0):
			if !node.Down && !node.Dead && node.Roles&protocol.RoleStorage != 0 {
				awaitedCount++
			}
		// A replica with a full disk may supply positions that it cannot make durable.
		case p.progress.hasReached(replica, id, node.StartPosition) || p.progress.hasReached(m.Partitions[id].Learner, id, node.StartPosition):
			currentCount++
		}
	}
	return currentCount > len(replicas)/2 || currentCount > 0 && awaitedCount == 0
}

func (p *movePlanner) checkLearnerCaughtUp(partition *protocol.Partition, id protocol.PartitionID, now time.Duration) bool {
	target := &p.targets[id]
	if p.progress[partition.Learner].mapVersion < target.mapVersion {
		return false
	}
	// A target of 0 may only mean that no replica has reported to this leader yet.
	if now >= target.deadline || target.position == 0 {
		_, highest := p.progress.getPositions(partition.Replicas, id)
		target.position, target.deadline = highest, now+catchUpTimeout
	}
	for _, replica := range partition.Replicas {
		if p.progress.hasReached(replica, id, target.position) {
			return p.progress.hasReached(partition.Learner, id, max(target.position, partition.SwapPosition))
		}
	}
	return false
}
