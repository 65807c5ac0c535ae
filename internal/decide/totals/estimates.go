package totals

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wildgate/tagstore/dcb"
)

// Estimates has the totals that failed guards have reported to the calls of one decider in one process. It only predicts
// that a guard will hold, so no answer depends on it. It is safe for concurrent use.
//
// After a refund, every waiting buyer would see the free seat and send an append. So an estimate also sums the
// appends in flight, and a call whose guard those would break waits for their replies instead.
type Estimates struct {
	mutex   sync.Mutex
	entries Cache[uint64, *sharedEstimate]
	// These have the getTotalBit of each total after whose failed guard the rule has refused, and has done anything else.
	refusedBits, continuedBits atomic.Uint32
}

// getTotalBit takes an index among the totals of a query. From 31 on, they share a bit.
func getTotalBit(index int) uint32 { return 1 << min(index, 31) }

// getRefusingBits returns the totals whose failure should fence the key. A fence without a refusal costs a request,
// and stops the concurrent calls with its key. So one such run excludes its total for good.
func (e *Estimates) getRefusingBits() uint32 { return e.refusedBits.Load() &^ e.continuedBits.Load() }

func (e *Estimates) recordFailure(totalBit uint32, hasRefused bool) {
	if hasRefused {
		e.refusedBits.Or(totalBit)
	} else {
		e.continuedBits.Or(totalBit)
	}
}

// NewEstimates returns estimates for about maxItemCount items. The total of any other is estimated as 0.
func NewEstimates(maxItemCount int) *Estimates {
	return &Estimates{entries: Cache[uint64, *sharedEstimate]{MaxWeight: maxItemCount}}
}

// sharedEstimate is guarded by Estimates.mutex. Its sums may wrap around, which gives a wrong estimate.
type sharedEstimate struct {
	// total is the value that was reported for reportedAt, plus this process's later commits, the last of which is at committedAt.
	total                   dcb.Total
	reportedAt, committedAt uint64
	// pending is the total of the claims that have not been released.
	pending                  dcb.Total
	claimCount, releaseCount uint64
	waits                    []wait
}

// wait ends with the closing of ready, at releaseCount releases.
type wait struct {
	releaseCount uint64
	ready        chan struct{}
}

// beginRun gives each total the newer of the process's estimate and its own report. With prefersReport, the last failure's values win.
func (e *Estimates) beginRun(totals []Total, prefersReport bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for i := range totals {
		t := &totals[i]
		if t.shared = e.entries.GetValue(t.key); t.shared != nil && t.shared.reportedAt >= t.report.position && (!prefersReport || !t.isInLastReport) {
			t.beginRun(t.shared.total)
		} else {
			t.beginRun(t.report.total)
		}
	}
}

// isClaimable reports whether the run's events change a guarded total of which the process has an estimate.
func (t *Total) isClaimable() bool { return t.shared != nil && t.own.Count > 0 && t.isGuarded() }

// claimTotals adds the run's events to the pending totals, and returns nil. If mayWait is set and the
// earlier claims would break a guard, it instead returns a channel that is closed after their release.
func (e *Estimates) claimTotals(totals []Total, mayWait bool) (ready <-chan struct{}) {
	if !slices.ContainsFunc(totals, func(t Total) bool { return t.isClaimable() }) {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for i := 0; i < len(totals) && mayWait; i++ {
		if t, shared := &totals[i], totals[i].shared; t.isClaimable() && shared.claimCount > shared.releaseCount && !t.allows(addTotals(shared.total, shared.pending)) {
			if count := len(shared.waits); count == 0 || shared.waits[count-1].releaseCount != shared.claimCount {
				shared.waits = append(shared.waits, wait{shared.claimCount, make(chan struct{})})
			}
			return shared.waits[len(shared.waits)-1].ready
		}
	}
	for i := range totals {
		if t := &totals[i]; t.isClaimable() {
			t.isClaimed, t.shared.pending = true, addTotals(t.shared.pending, t.own)
			t.shared.claimCount++
		}
	}
	return nil
}

// releaseTotals ends the claims of an append, which has committed at position unless that is 0.
func (e *Estimates) releaseTotals(totals []Total, position uint64) {
	if !slices.ContainsFunc(totals, func(t Total) bool { return t.isClaimed }) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for i := range totals {
		t, shared := &totals[i], totals[i].shared
		if !t.isClaimed {
			continue
		}
		if t.isClaimed, shared.pending = false, subtractTotals(shared.pending, t.own); position > shared.reportedAt {
			shared.total, shared.committedAt = addTotals(shared.total, t.own), max(shared.committedAt, position)
		}
		for shared.releaseCount++; len(shared.waits) > 0 && shared.waits[0].releaseCount <= shared.releaseCount; shared.waits = shared.waits[1:] {
			close(shared.waits[0].ready)
		}
	}
}

// shareReports takes the totals of a failure. It adds an entry only for one whose guard has failed, since 0 serves the others.
func (e *Estimates) shareReports(totals []Total) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for i := range totals {
		t := &totals[i]
		if !t.isInLastReport {
			continue
		}
		shared := e.entries.GetValue(t.key)
		if shared == nil && !t.allows(t.report.total) {
			shared = new(sharedEstimate)
			e.entries.SetValue(t.key, shared, 1)
		}
		if shared != nil && t.report.position >= max(shared.reportedAt, shared.committedAt) {
			shared.total, shared.reportedAt = t.report.total, t.report.position
		}
	}
}
