package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// stuckFailureCount is the number of consecutive failed transfers after which
// a partition is reported as stuck.
const stuckFailureCount = 8

// Status is a snapshot of a replica for operators.
type Status struct {
	// Ready is true when the store is open and every partition, unless it is a learner, has caught up.
	Ready bool
	// PartitionCount counts the partitions in whose quorum the node is, and
	// ReadyPartitionCount those of them for which its acknowledgments count.
	PartitionCount      int
	ReadyPartitionCount int
	// InDoubtCount counts the prepared records that are neither committed nor
	// fenced. OldestInDoubt is the age of the oldest.
	InDoubtCount  int
	OldestInDoubt time.Duration
	// AppliedPosition is the lowest applied position among those partitions.
	AppliedPosition uint64
	DiskFull        bool
	Problems        []dcb.Problem
}

// Status must be called as a step of the machine.
func (r *Replica) Status() Status {
	status, now := Status{AppliedPosition: r.feed.cursor, DiskFull: r.isDiskFull()}, r.env.Now()
	for _, p := range r.hosted {
		if p.isReplica {
			status.PartitionCount++
			status.AppliedPosition = min(status.AppliedPosition, p.applied)
			if r.isCurrent(p) {
				status.ReadyPartitionCount++
			}
		}
	}
	status.Ready = r.view != nil && !r.failed && !slices.ContainsFunc(r.hosted, r.isCatchingUp)
	for _, record := range r.prepared.listRecords() {
		if !record.isCommitted {
			status.InDoubtCount++
			status.OldestInDoubt = max(status.OldestInDoubt, now-record.preparedAt)
		}
	}
	status.Problems = r.listProblems()
	return status
}

// isCatchingUp includes an outgoing replica, which may have held one of only two
// copies of a record. Until it has that record again, no other disk may be lost.
func (r *Replica) isCatchingUp(p *partition) bool {
	return !r.isCurrent(p) && r.view.Map.Partitions[p.id].Learner != r.env.Address().Node
}

func (r *Replica) listProblems() []dcb.Problem {
	var problems []dcb.Problem
	if r.isDiskFull() {
		problems = append(problems, dcb.Problem{
			Description: fmt.Sprintf("the disk of %s is full, so this node refuses appends", r.config.Directory),
			Action:      fmt.Sprintf("free more than %d MiB; the node resumes by itself", r.config.MinFreeBytes>>20),
		})
	}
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
	addProblem("have damaged data on this node", "keep their other replicas running until the repair ends, and check the disk",
		func(p *partition) bool { return p.damage != nil || len(p.repairs) > 0 })
	addProblem("need records that no reachable replica has", "start or reconnect their other replicas", func(p *partition) bool {
		return p.transfer.failureCount >= stuckFailureCount && (p.isMissingRecord() || p.needsCopy())
	})
	addProblem("are catching up on this node", "wait, and keep their other replicas running",
		func(p *partition) bool { return p.damage == nil && r.isCatchingUp(p) })
	return problems
}
