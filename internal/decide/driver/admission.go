package driver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// A process keeps the excess of its calls in front of all work. Routed commands beyond a window wait there in their order of
// arrival (held.go), and in a sustained overload new calls are refused there. Neither knows items, so each item keeps its
// share of the arrivals. A queue further on would refuse mostly the hot item, and spend the time of its owner on that.
//
// The window shrinks only if most answers are late. So one item that exceeds its own capacity limits no other.

const (
	admissionPeriod = credit.SamplePeriod
	// Fewer calls than minBacklogLength are no backlog.
	minBacklogLength = 1024
	// An overload ends after overloadEndDelay without a refusal.
	overloadEndDelay = time.Second
)

var errSaturated = credit.NewRefusal("this process gets more commands than it and the cluster answer")

// admission measures the calls of a process. It has no clock, and is safe for concurrent use.
type admission struct {
	hasDownPartition func() bool
	// windowSize and lateLatency are those of window. heldCount calls wait for it.
	windowSize, lateLatency, heldCount atomic.Int64
	isOverloaded, isRecovering         atomic.Bool
	// These describe the current period. A call has waited for the window, was refused, or was refused by a later queue.
	hasHeld, hasRefused, hasOverflowed                            atomic.Bool
	periodStart, arrivalCount, answerCount, lateCount, latencySum atomic.Int64

	// mutex guards the fields below.
	mutex         sync.Mutex
	window        callWindow
	overload      credit.OverloadDetector
	lastRefusalAt time.Duration
}

func newAdmission(hasDownPartition func() bool) *admission {
	a := &admission{hasDownPartition: hasDownPartition, window: callWindow{size: initialCallWindow}}
	a.windowSize.Store(initialCallWindow)
	a.lateLatency.Store(int64(core.Never))
	return a
}

// admitsCall takes the number of unanswered calls.
func (a *admission) admitsCall(callCount int64, now time.Duration) bool {
	a.arrivalCount.Add(1)
	if a.advanceTime(callCount, now); !a.isOverloaded.Load() || callCount < a.windowSize.Load() {
		return true
	}
	setFlag(&a.hasRefused)
	return false
}

// setFlag leaves the cache line shared if flag is set already.
func setFlag(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}

// recordAnswer takes the end of an admitted call, and its time since it passed the window.
func (a *admission) recordAnswer(answer *core.Answer, latency time.Duration) {
	if answer.Verdict == core.Failed {
		if dcb.GetCode(answer.Err) == dcb.CodeOverloaded {
			setFlag(&a.hasOverflowed)
		}
		return
	}
	a.answerCount.Add(1)
	if a.latencySum.Add(int64(latency)); int64(latency) > a.lateLatency.Load() {
		a.lateCount.Add(1)
	}
}

// advanceTime ends the period if that is due.
func (a *admission) advanceTime(callCount int64, now time.Duration) {
	start := a.periodStart.Load()
	elapsed := now - time.Duration(start)
	if elapsed < admissionPeriod || !a.periodStart.CompareAndSwap(start, int64(now)) {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	answerCount, hasHeld, hasRefused, hasOverflowed := a.answerCount.Swap(0), a.hasHeld.Swap(false), a.hasRefused.Swap(false), a.hasOverflowed.Swap(false)
	arrivalCount := a.arrivalCount.Swap(0)
	sample := windowSample{
		activeCount: callCount - a.heldCount.Load(), rate: float64(answerCount) / elapsed.Seconds(), isFull: hasHeld || hasRefused,
		meanLatency: time.Duration(a.latencySum.Swap(0) / max(answerCount, 1)), isLate: 2*a.lateCount.Swap(0) > answerCount,
		hasNewDemand: a.overload.ExceedsServedRate(float64(arrivalCount) / elapsed.Seconds()),
	}
	sample.hasDownPartition = sample.isFull && a.hasDownPartition()
	a.window.adjustSize(sample)
	a.windowSize.Store(a.window.size)
	a.lateLatency.Store(int64(a.window.getLateLatency()))
	a.isRecovering.Store(a.window.remainingRecoveryCount > 0)
	backlog := credit.BacklogSample{Duration: elapsed, CallCount: int(arrivalCount), ResultCount: int(answerCount), HasOverflowed: hasOverflowed}
	if hasRefused || !a.overload.IsOverloaded {
		a.lastRefusalAt = now
	}
	if a.overload.IsOverloaded && now-a.lastRefusalAt < overloadEndDelay || callCount >= minBacklogLength && (answerCount == 0 || sample.isLate || hasHeld) {
		backlog.Length = int(max(callCount, 1))
	}
	a.overload.RecordSample(backlog)
	a.isOverloaded.Store(a.overload.IsOverloaded)
}
