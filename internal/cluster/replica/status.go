package replica

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// stuckFailureCount is the number of consecutive failed transfers after which
// a partition is reported as stuck.
const stuckFailureCount = 8

// The types of the status are those of the block store.
type (
	Health          = blockstore.Health
	PartitionHealth = blockstore.PartitionHealth
	Status          = blockstore.Status
)

// GetHealth must be called as a step of the machine.
func (r *Replica) GetHealth() Health {
	health := Health{
		Ready:      r.view != nil && !r.failed && !r.maintenance.hasUnopenedPartitions && r.hasAllRecords() && !r.hasDeviceFailure(),
		Partitions: make(map[protocol.PartitionID]PartitionHealth, len(r.hosted)), AppliedPosition: r.feed.cursor,
		DiskFull: r.writes.isDiskFull(), Problems: r.listProblems(),
	}
	if health.DiskFull {
		health.Warnings = []dcb.Problem{{
			Description: fmt.Sprintf("the disk of %s is full, so it refuses appends", r.config.Directory),
			Action:      fmt.Sprintf("free more than %d MiB, and check the free inodes and the quota; the node resumes by itself", r.config.MinFreeBytes>>20),
		}}
	}
	if r.log != nil {
		health.LogEnd, health.DurableLogEnd = r.log.GetEnd(), r.log.GetDurableEnd()
	}
	for _, p := range r.hosted {
		if p.isReplica {
			health.Partitions[p.id] = PartitionHealth{Durable: p.durable, IsAcknowledging: r.isCurrent(p), IsDamaged: p.mayLackRecords()}
			health.AppliedPosition = min(health.AppliedPosition, p.applied)
		}
	}
	return health
}

// Status must be called as a step of the machine.
func (r *Replica) Status() Status {
	status, now := Status{Health: r.GetHealth(), TransferredBytes: r.transferredBytes}, r.env.Now()
	for _, partition := range status.Partitions {
		status.PartitionCount++
		if partition.IsAcknowledging {
			status.ReadyPartitionCount++
		}
	}
	for _, record := range r.records.prepared.listRecords() {
		if !record.isCommitted {
			status.InDoubtCount++
			status.OldestInDoubt = max(status.OldestInDoubt, now-record.preparedAt)
		}
	}
	return status
}

func (p *partition) hasDamage() bool { return p.damage != nil || len(p.repairs) > 0 }

func (p *partition) mayLackRecords() bool { return p.hasDamage() || p.needsSegmentCheck() }

func (r *Replica) hasAllRecords() bool {
	return !slices.ContainsFunc(r.hosted, r.isCatchingUp) && !r.isRepairing()
}

// isRepairing reports whether the disk lacks something that the node has acknowledged.
func (r *Replica) isRepairing() bool {
	return r.checkpoints.needsRepair() || r.segments.mayLackUnappliedRecords || slices.ContainsFunc(r.hosted, (*partition).mayLackRecords)
}

// hasDeviceFailure reports a read whose latest attempt ended with a device error, which is not yet known to be damage.
func (r *Replica) hasDeviceFailure() bool {
	return r.replayScrub.batchFailure.isPending() || r.replayScrub.checkpointFailure.isPending() ||
		slices.ContainsFunc(r.hosted, func(p *partition) bool { return p.hasScrubFailure() || p.applyFailure.isPending() })
}

// isCatchingUp includes an outgoing replica, which may have held one of only two
// copies of a record. Until it has that record again, no other disk may be lost.
func (r *Replica) isCatchingUp(p *partition) bool {
	return !r.isCurrent(p) && r.view.Map.Partitions[p.id].Learner != r.env.Address().Node
}

func (r *Replica) listProblems() []dcb.Problem {
	problems := r.diskErrors.listDiskErrorProblems(r.hasDeviceFailure())
	addProblem := func(description, action string, isAffected func(*partition) bool) {
		var affected []protocol.PartitionID
		for _, p := range r.hosted {
			if isAffected(p) {
				affected = append(affected, p.id)
			}
		}
		if affected != nil {
			problems = append(problems, dcb.Problem{Description: fmt.Sprintf("partitions %v %s", affected, description), Action: action})
		}
	}
	addProblem("have damaged data", "keep their other replicas running until the repair ends, and check the disk",
		(*partition).hasDamage)
	addProblem("are verifying that the log has all their segments", "keep their other replicas running until the check ends",
		func(p *partition) bool {
			return (p.needsSegmentCheck() || r.segments.mayLackUnappliedRecords) && !p.hasDamage()
		})
	addProblem("need records that no reachable replica has", "start or reconnect their other replicas", (*partition).isStuck)
	addProblem("are comparing the records of an earlier data format with their other replicas", "wait, and start those replicas or drain the lost ones",
		func(p *partition) bool { return p.isComparing() && !p.comparison.isDisputed })
	addProblem("have other records than another replica, because the voters lost commits under an earlier release",
		"start their third replica, so that the replica in the minority stops", func(p *partition) bool { return p.isComparing() && p.comparison.isDisputed })
	addProblem("are catching up", "wait, and keep their other replicas running",
		func(p *partition) bool { return p.damage == nil && !p.isComparing() && r.isCatchingUp(p) })
	if r.checkpoints.needsRepair() {
		problems = append(problems, dcb.Problem{
			Description: "the checkpoint is being replaced after damage",
			Action:      "keep this node running until that ends, and check the disk",
		})
	}
	return problems
}
