package blockstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// All faults of the log take one path. A failed read, the scrub, a gap in the replay or the size of a file makes a range of addresses suspect.
// An audit turns that into ranges of positions, and those are fetched like any missing ones. Nothing is overwritten or removed, and the
// range stays suspect until an audit finds nothing: because new spans supersede the damaged ones, or because the bytes have returned.

const (
	// maxRunningRepairs bounds the memory of their pieces. One gives way to a waiting one after repairTurn.
	maxRunningRepairs = 8
	repairTurn        = 10 * time.Second
	// An audit that has found damage is repeated after auditPauseFactor times its duration, and at least after maintenanceSteps.
	auditPauseFactor = 8
	// maxReportedSuspects bounds the problems in the status.
	maxReportedSuspects = 4
	// repairedBasesVersion is the first cluster version at which all binaries purge a file that returns after the repair of its loss.
	repairedBasesVersion protocol.ClusterVersion = 7
)

// urgentAuditBudget only bounds the time until a step sees a change.
var urgentAuditBudget = auditBudget{16 << 20, 4096}

// suspect lies within one segment, or where one is missing.
type suspect struct {
	recordlog.AddressRange
	// failures and damaged are from the latest audit. hadDamage is set if any has found some.
	failures  []reference
	damaged   []positionRange
	hadDamage bool
	dueAt     time.Duration
	// repairedEnd, unless it is 0, is the end of the log after an audit that has found nothing.
	repairedEnd uint64
}

type runningRepair struct {
	*replacement
	startedAt time.Duration
}

// repairer audits the suspect ranges, and has their damage fetched again.
type repairer struct {
	*node
	prepared  *preparedTable
	directory *directory
	fetcher   *spanFetcher

	suspects []*suspect
	// missingBases lists the segments that the log lacks, although it had them, in order.
	// From repairedBasesVersion they stay after their repair, so that a file which returns is purged instead of taken for one of another history.
	missingBases []uint64
	// current is the audit of audited, which is nil if that has changed since. startedAt is its start.
	current   *audit
	audited   *suspect
	startedAt time.Duration
	// mayGainReferences is set if the range had a prepared block then, which gets its reference when it commits.
	mayGainReferences bool
	repairs           []runningRepair
	// repairCursor rotates among the ranges that wait.
	repairCursor int
	// repaired lists an address of each segment whose damage has become garbage, until the reclaimer takes it.
	repaired []uint64
}

// addSuspect also makes reads open the segment's file again.
func (r *repairer) addSuspect(addresses recordlog.AddressRange) {
	r.log.ForgetSegment(addresses.Start)
	r.env.ScheduleFlush(r.env.Now())
	segment := r.log.FindSegment(addresses.Start)
	if r.isMissing(addresses.Start) {
		segment = addresses
	}
	index := slices.IndexFunc(r.suspects, func(s *suspect) bool { return s.Overlaps(addresses) || s.Overlaps(segment) && !r.isMissing(s.Start) })
	if index < 0 {
		r.suspects, r.isCheckpointRequested = append(r.suspects, &suspect{AddressRange: addresses}), true
		return
	}
	s := r.suspects[index]
	if united := (recordlog.AddressRange{Start: min(s.Start, addresses.Start), End: max(s.End, addresses.End)}); united != s.AddressRange {
		s.AddressRange, r.isCheckpointRequested = united, true
		r.restartAudit(s)
	}
	s.dueAt, s.repairedEnd = 0, 0
}

func (r *repairer) isMissing(base uint64) bool {
	_, isFound := slices.BinarySearch(r.missingBases, base)
	return isFound
}

func (r *repairer) restartAudit(s *suspect) {
	if s.dueAt = 0; r.audited == s {
		r.audited = nil
	}
}

// addFailure ignores an address that an audit will reach anyway.
func (r *repairer) addFailure(addresses recordlog.AddressRange) {
	if !slices.ContainsFunc(r.suspects, func(s *suspect) bool {
		return s.repairedEnd == 0 && s.Start <= addresses.Start && addresses.End <= s.End
	}) {
		r.addSuspect(addresses)
	}
}

func (r *repairer) isSuspect(addresses recordlog.AddressRange) bool {
	return slices.ContainsFunc(r.suspects, func(s *suspect) bool { return s.Overlaps(addresses) })
}

func (r *repairer) listSuspects() (ranges []recordlog.AddressRange) {
	for _, s := range r.suspects {
		ranges = append(ranges, s.AddressRange)
	}
	return ranges
}

func (r *repairer) advanceRepairs() {
	for _, address := range r.disk.failedAddresses {
		r.addFailure(recordlog.AddressRange{Start: address, End: address + 1})
	}
	if r.disk.failedAddresses = nil; len(r.suspects) == 0 || r.current != nil && r.current.isRunning {
		return
	}
	r.clearRepairedSuspects()
	if r.audited == nil {
		index := slices.IndexFunc(r.suspects, func(s *suspect) bool { return s.repairedEnd == 0 && s.dueAt <= r.env.Now() })
		if index < 0 {
			return
		}
		// The suspect moves to the end, so that each gets its turn.
		r.audited = r.suspects[index]
		r.suspects = append(slices.Delete(r.suspects, index, index+1), r.audited)
		r.current, r.startedAt, r.mayGainReferences = &audit{addresses: r.audited.AddressRange}, r.env.Now(), r.prepared.hasBlockIn(r.audited.AddressRange)
	}
	r.current.startStep(r.directory, urgentAuditBudget, r.finishStep)
}

func (r *repairer) finishStep() {
	s, result, now := r.audited, r.current, r.env.Now()
	if s == nil || result.err == nil && !result.isComplete() {
		return
	}
	r.audited, s.dueAt = nil, now+max(r.getMaintenanceInterval(), auditPauseFactor*(now-r.startedAt))
	if result.err != nil {
		return
	}
	if s.failures, s.damaged = result.failures, listFailedRanges(result.failures); len(s.failures) > 0 && !s.hadDamage {
		s.hadDamage = true
		r.env.Probe("blockstore.log_repair_started")
		r.env.Logger().Error("the log is damaged, and will be repaired from other replicas", "error", s.failures[0].err)
	}
	if len(s.failures) == 0 && !r.mayGainReferences {
		if s.hadDamage {
			r.directory.closeSpans()
			r.fetcher.writer.isRequested = true
		}
		s.repairedEnd = r.log.GetEnd()
	} else if len(s.failures) == 0 {
		s.dueAt = now + max(fenceInterval, auditPauseFactor*(now-r.startedAt))
	}
	r.scheduleRepairs()
}

// clearRepairedSuspects waits until the spans that supersede the damage are durable.
func (r *repairer) clearRepairedSuspects() {
	r.suspects = slices.DeleteFunc(r.suspects, func(s *suspect) bool {
		if s.repairedEnd == 0 || s.hadDamage && r.log.GetDurableEnd() < s.repairedEnd {
			return false
		}
		if r.view.Map.GetClusterVersion() < repairedBasesVersion {
			r.missingBases = slices.DeleteFunc(r.missingBases, func(base uint64) bool { return base == s.Start })
		}
		if r.isCheckpointRequested = true; s.hadDamage {
			r.env.Probe("blockstore.log_repaired")
			r.env.Logger().Info("the log is intact again", "address", s.Start)
			r.log.ForgetSegment(s.Start)
			r.repaired = append(r.repaired, s.Start)
		}
		return true
	})
}

func (a positionRange) overlaps(b positionRange) bool {
	return max(a.after, b.after) < min(a.through, b.through) && hasIntersection(a.partitions, b.partitions)
}

func (r *repairer) listDamagedRanges() (ranges []positionRange) {
	for _, s := range r.suspects {
		ranges = append(ranges, s.damaged...)
	}
	return ranges
}

// scheduleRepairs ends the repairs of ranges that are intact again, and starts others.
func (r *repairer) scheduleRepairs() {
	damaged := r.listDamagedRanges()
	isRunning := func(positions positionRange) bool {
		return slices.ContainsFunc(r.repairs, func(repair runningRepair) bool { return repair.overlaps(positions) })
	}
	maxCount := min(maxRunningRepairs, r.config.MaxPiecesAhead)
	hasWaiting := slices.ContainsFunc(damaged, func(positions positionRange) bool { return !isRunning(positions) }) && len(r.repairs) == maxCount
	r.repairs = slices.DeleteFunc(r.repairs, func(repair runningRepair) bool {
		isEnded := !slices.ContainsFunc(damaged, repair.overlaps) || hasWaiting && r.env.Now() >= repair.startedAt+repairTurn
		if isEnded {
			r.fetcher.cancelReplacement(repair.replacement)
		}
		return isEnded
	})
	for count := 0; count < len(damaged) && len(r.repairs) < maxCount; count++ {
		if r.repairCursor = (r.repairCursor + 1) % len(damaged); !isRunning(damaged[r.repairCursor]) {
			r.startRepair(damaged[r.repairCursor])
		}
	}
}

func (r *repairer) startRepair(positions positionRange) {
	var started *replacement
	started = r.fetcher.replaceRange(positions.partitions, positions.after, positions.through, func() {
		r.repairs = slices.DeleteFunc(r.repairs, func(repair runningRepair) bool { return repair.replacement == started })
		for _, s := range r.suspects {
			if slices.ContainsFunc(s.damaged, positions.overlaps) || r.audited == s {
				s.damaged = slices.DeleteFunc(s.damaged, positions.overlaps)
				r.restartAudit(s)
			}
		}
	})
	r.repairs = append(r.repairs, runningRepair{started, r.env.Now()})
}

// findDamagedPartitions returns those that may lack applied data. An audit that has not ended counts for all.
func (r *repairer) findDamagedPartitions() (partitions protocol.PartitionSet) {
	for _, s := range r.suspects {
		if len(s.failures) == 0 {
			return r.hosted
		}
		for _, failure := range s.failures {
			if !isSubset(failure.partitions, partitions) {
				partitions = uniteSets(partitions, failure.partitions)
			}
		}
	}
	return partitions
}

func (r *repairer) listProblems() (problems []dcb.Problem) {
	isVerifying := false
	for _, s := range r.suspects {
		if isVerifying = isVerifying || len(s.failures) == 0; len(s.failures) == 0 || len(problems) == maxReportedSuspects {
			continue
		}
		first, last := s.failures[0], s.failures[len(s.failures)-1]
		source, _, _ := r.log.DescribeSegment(first.extent.address)
		if s.Start <= first.extent.address && r.isMissing(s.Start) || source == "" {
			source = fmt.Sprintf("the missing segment %016x of %s", s.Start, r.getPath("log"))
		}
		action := r.describeAction(first.partitions, "keep their other replicas running until the repair ends, and check the disk")
		problems = append(problems, dcb.Problem{Action: action, Description: fmt.Sprintf("partitions %v have damaged data in %s, between the positions %d and %d: %v",
			listPartitions(first.partitions), source, first.after+1, max(first.through, last.through), first.err)})
	}
	if isVerifying && r.hosted != nil {
		problems = append(problems, dcb.Problem{
			Description: fmt.Sprintf("partitions %v are verifying that the log has all their segments", r.listHosted()),
			Action:      "keep their other replicas running until the check ends",
		})
	}
	return problems
}

// describeAction returns withPeers unless the node is the only replica of partitions.
func (n *node) describeAction(partitions protocol.PartitionSet, withPeers string) string {
	if !isSubset(partitions, n.selectUnreplicated(partitions)) {
		return withPeers
	}
	action := "put an intact copy of the damaged or missing file into " + n.getPath("log")
	if n.erasures.lastTombstone > 0 {
		action += " and restart the node"
	}
	return "no other replica exists, so " + action + ", or restore a backup into a new cluster"
}
