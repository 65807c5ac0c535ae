package decide

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// A member that exceeds a limit cuts its chain. Behind a limit that many commands exceed, a route would answer a few per round trip.
// So a run that will probably exceed one is not folded into its states, and is sent as a probe: a member with a further limit, which
// it always exceeds. A probe never commits, and nothing depends on it. If only that further limit fails, its decision runs again.

// maxKnownTotalCount bounds knownTotals, which starts again when it is full.
const maxKnownTotalCount = 4096

// A worker's batch may have at least minRemoteRunCount runs of each item, however frequent the probes are.
const minRemoteRunCount = 16

// knownTotals has the committed totals that refusals have reported, by hashLimit.
type knownTotals map[uint64]dcb.Total

// hashLimit identifies the events that limit counts.
func hashLimit(limit *dcb.Limit) uint64 {
	return CombineHashes(NewItem(nil, limit.Item.Types).Key+limit.After, NewItem(nil, limit.Item.Tags).Key)
}

// sumMatches may overflow, which only causes a wrong prediction.
func sumMatches(item dcb.QueryItem, events []dcb.Event) (total dcb.Total) {
	for i := range events {
		if item.Matches(&events[i]) {
			total.Count, total.Quantity = total.Count+1, total.Quantity+events[i].GetQuantity()
		}
	}
	return total
}

// buildProbeLimits returns nil unless the events of run will probably exceed one of its limits.
func (totals knownTotals) buildProbeLimits(run *Run) []dcb.Limit {
	for i := 0; i < len(run.Limits) && run.GuardedCall == nil && (len(totals) > 0 || run.probesLimits); i++ {
		limit := &run.Limits[i]
		known, isKnown := totals[hashLimit(limit)]
		own := sumMatches(limit.Item, run.Events)
		if own.Count == 0 || !isKnown && !run.probesLimits || isKnown && limit.Admits(dcb.Total{Count: known.Count + own.Count, Quantity: known.Quantity + own.Quantity}) {
			continue
		}
		limits := append(slices.Clip(run.Limits), dcb.Limit{Item: limit.Item, After: limit.After, ClusterID: limit.ClusterID, MaxCount: new(uint64)})
		if (&dcb.AppendRequest{Events: run.Events, Limits: limits}).Validate() == nil {
			return limits
		}
	}
	return nil
}

// convertToProbe replaces the events of a worker's run that will probably exceed a limit. The worker has folded them, so the later runs of its slots are repeated.
func (r *runner) convertToProbe(run *Run) {
	if limits := r.batch.totals.buildProbeLimits(run); limits != nil {
		r.discardRun(run)
		r.hasLateProbe = true
		run.probe, run.Events = &dcb.AppendRequest{Events: run.Events, Limits: limits}, nil
	}
}

// limitRemoteRunCount keeps the repeated runs of an evaluated slot linear in its backlog.
// The limit applies to its entry only, so that other items keep their share of each batch.
func (e *Executor) limitRemoteRunCount(source *slotSource) {
	switch item := source.entry; {
	case e.runner.hasLateProbe && source.runCount > 0 && source.versionID == discardedID:
		item.maxRunCount = max(item.maxRunCount/2, minRemoteRunCount)
	case item.maxRunCount > 0:
		item.maxRunCount = min(item.maxRunCount+source.runCount, int32(e.config.MaxRunCount))
	}
}

// isSlotFull reports whether the batch has the maxRunCount runs of the entry of in.
func (r *runner) isSlotFull(in input) bool {
	item := in.entry
	return item.maxRunCount > 0 && item.slotNumber > 0 && r.slots[item.slotNumber-1].runCount >= item.maxRunCount
}

// recordRefusal takes the failure of m for an exceeded limit.
func (totals knownTotals) recordRefusal(m *Append, failure *dcb.Error) {
	if uint(failure.LimitIndex) >= uint(len(m.request.Limits)) {
		return
	}
	if len(totals) >= maxKnownTotalCount {
		clear(totals)
	}
	limit := &m.request.Limits[failure.LimitIndex]
	own := sumMatches(limit.Item, m.request.Events)
	totals[hashLimit(limit)] = dcb.Total{Count: failure.Total.Count - own.Count, Quantity: failure.Total.Quantity - own.Quantity}
}

// isInconclusiveProbe reports whether m is a probe whose failure says nothing about the append that it stands for.
func (m *Append) isInconclusiveProbe() bool {
	switch code := dcb.GetCode(m.Err); {
	case !m.isProbe || code == dcb.CodeConflict || code == dcb.CodeDependencyFailed || code.IsTransient():
		return false
	default:
		return code != dcb.CodeLimitExceeded || dcb.ConvertError(m.Err).LimitIndex == len(m.request.Limits)-1
	}
}

// restartAfterProbe forgets the total that has led to the inconclusive probe m.
func (e *Executor) restartAfterProbe(m *Append) {
	e.recordProbe("decide.probe_inconclusive")
	delete(e.runner.batch.totals, hashLimit(&m.request.Limits[len(m.request.Limits)-1]))
	m.decision.hasPassedProbe = true
	e.restartDecision(m.decision)
}
