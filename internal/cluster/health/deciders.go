package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// A decider is stalled if a call has waited for stallDelaySeconds, which exceeds any failover,
	// or if at least minFailedCount calls, and one in failedShareDivisor, have failed.
	stallDelaySeconds  = 2
	minFailedCount     = 5
	failedShareDivisor = 10
	// maxDeciderCount bounds the deciders in a report and in a status.
	maxDeciderCount = 64
)

func isFailing(counts protocol.DeciderCounts) bool {
	return counts.Failed >= max(minFailedCount, countAnswers(counts)/failedShareDivisor)
}

func countAnswers(counts protocol.DeciderCounts) uint64 {
	return counts.Committed + counts.Refused + counts.Failed
}

func isStalled(report *protocol.DeciderReport) bool {
	return report.GetQueueDelaySeconds() >= stallDelaySeconds || isFailing(report.Counts)
}

// selectDeciders sorts reports, and keeps the stalled ones and then the busiest.
func selectDeciders(reports []protocol.DeciderReport) []protocol.DeciderReport {
	slices.SortFunc(reports, func(a, b protocol.DeciderReport) int {
		switch {
		case isStalled(&a) == isStalled(&b):
			return cmp.Or(cmp.Compare(countAnswers(b.Counts), countAnswers(a.Counts)), cmp.Compare(a.Name, b.Name))
		case isStalled(&a):
			return -1
		default:
			return 1
		}
	})
	return reports[:min(len(reports), maxDeciderCount)]
}

func mergeDeciders(reports reportTable) []protocol.DeciderReport {
	merged := map[string]protocol.DeciderReport{}
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		if reports[node] == nil {
			continue
		}
		for _, part := range reports[node].Deciders {
			sum := merged[part.Name]
			sum.Name = part.Name
			sum.Merge(&part)
			merged[part.Name] = sum
		}
	}
	return selectDeciders(slices.Collect(maps.Values(merged)))
}

// addDeciders leaves status.Health, which tells whether a node may stop. An application must not hold up maintenance.
func addDeciders(status *dcb.Status, reports reportTable) {
	for index, report := range mergeDeciders(reports) {
		described := describeDecider(&report)
		if status.Deciders = append(status.Deciders, described); described.Stalled && index < maxListedCount {
			status.Problems = append(status.Problems, describeStall(&described, report.Counts))
		}
	}
}

func describeDecider(report *protocol.DeciderReport) dcb.DeciderStatus {
	getRate := func(count uint64) float64 { return float64(count) / protocol.DeciderWindowSeconds }
	counts := report.Counts
	described := dcb.DeciderStatus{
		Name: report.Name, Stalled: isStalled(report), LastError: report.LastError, Members: []dcb.DeciderMember{},
		MemberCount: int(report.MemberCount), OwnerCount: int(report.OwnerCount), WorkerCount: int(report.WorkerCount),
		PendingCount: int(report.PendingCount), QueueDelaySeconds: report.GetQueueDelaySeconds(),
		CommittedPerSecond: getRate(counts.Committed), RefusedPerSecond: getRate(counts.Refused), FailedPerSecond: getRate(counts.Failed),
		LockWaitsPerSecond: getRate(counts.LockWaits), LockWaitSeconds: float64(counts.LockWaitMicroseconds/max(counts.LockWaits, 1)) / 1e6,
	}
	if report.LastError != "" {
		described.LastErrorAt = time.UnixMicro(report.LastErrorAt).UTC()
	}
	for _, member := range report.Members {
		described.Members = append(described.Members, dcb.DeciderMember{
			Name: member.Name, Version: member.Version, Owner: member.IsOwner, Worker: member.IsWorker,
			PendingCount: int(member.PendingCount), QueueDelaySeconds: float64(member.QueueDelayMicroseconds) / 1e6,
		})
	}
	return described
}

func describeStall(decider *dcb.DeciderStatus, counts protocol.DeciderCounts) dcb.Problem {
	problem := dcb.Problem{Decider: decider.Name, Description: fmt.Sprintf("Decider %q is stalled.", decider.Name), Action: "Resolve any problem of the cluster first."}
	if decider.QueueDelaySeconds >= stallDelaySeconds {
		problem.Description += fmt.Sprintf(" %d calls are unanswered, and one in %q has waited for %.1f s.", decider.PendingCount, decider.Members[0].Name, decider.QueueDelaySeconds)
		problem.Action += " Check its processes for blocked code or a full processor."
	}
	if isFailing(counts) {
		problem.Description += fmt.Sprintf(" %d of %d calls failed in the last %d s.", counts.Failed, countAnswers(counts), protocol.DeciderWindowSeconds)
		problem.Action += " See its last error."
	}
	if counts.LockWaits > 0 {
		problem.Description += fmt.Sprintf(" It waits %.0f ms for a lock on average.", 1000*decider.LockWaitSeconds)
		problem.Action += " If the lock waits are long, find the other writers of its items."
	}
	return problem
}
