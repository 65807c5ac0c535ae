package client

import (
	"cmp"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/runtime/credit"
)

// This file keeps the backlog of an overloaded cluster in the client, where a call can still be refused definitely
// and at no cost to the cluster. In the buffers of a stream, it would delay all later calls.

const (
	minWindowSize    = 128
	initialRateLimit = 2048
	// maxExpectedLatency is the queue delay at which the client limits itself.
	maxExpectedLatency = 3 * credit.MaxQueueDelay
	// In an overload, calls that are older than maxBacklogDelay are refused.
	maxBacklogDelay = 3 * tickInterval
	// The resend of an overloaded call costs resendCost. Each other result earns 1, and that of such a resend 2*resendCost.
	resendCost          = 8
	resendCreditPerTick = 8 * resendCost
	maxResendCredit     = 1024 * resendCost
)

var (
	errBacklog  = credit.NewRefusal("the client has more calls than the cluster answers; this one would not be answered in time")
	errOverflow = credit.NewRefusal("the client's unfinished calls exceed %d bytes", maxOutstandingBytes)
)

// appendWindow bounds the unanswered appends of a session, except chain members, whose writer has its own window.
type appendWindow struct {
	// size is granted by the gateway, or 0.
	size, inFlightCount int
	// exemptCount of those in flight count only against size. They wait for a partition, and not in the cluster's queue.
	exemptCount int
	// lastSuccesses[i] is the last sent append that had succeeded i ticks ago.
	lastSuccesses [1 + maxExpectedLatency/tickInterval]sendOrder
	// stallTicks counts down from the gateway's latest notice of a stalled partition. Meanwhile only size applies,
	// since the calls that wait for that partition can fill rateLimit before any other call overtakes them.
	stallTicks int
	// rateLimit is what the cluster answers within maxExpectedLatency, or 0 before the first
	// result. A gateway learns of a queue only after it has formed, which takes seconds on a slow cluster.
	rateLimit, answeredCount int
	// latency is the least of the latest tick with a result, and baseLatency the least of all.
	latency, baseLatency time.Duration
	current              credit.LeastLatency
}

// sendOrder orders the sends of a session.
type sendOrder struct {
	sendTime time.Time
	id       uint64
}

func (k *call) precedes(other sendOrder) bool {
	return cmp.Or(k.sendTime.Compare(other.sendTime), cmp.Compare(k.id, other.id)) < 0
}

func (k *call) usesWindow() bool { return k.sends.IsAppend && !k.sends.IsChained || k.sends.IsCheck }

func (w *appendWindow) isFull() bool {
	return w.size != 0 && (w.inFlightCount >= max(w.size, minWindowSize) || w.stallTicks == 0 && w.inFlightCount-w.exemptCount >= cmp.Or(w.rateLimit, initialRateLimit))
}

// addCall exempts the resend of a blocked call, which blockedCalls bounds.
func (w *appendWindow) addCall(sent *call) {
	w.inFlightCount++
	if sent.isExempt = sent.isBlocked; sent.isExempt {
		w.exemptCount++
	}
}

// removeCall takes the code "" for a success.
func (w *appendWindow) removeCall(answered *call, code dcb.Code) {
	if w.inFlightCount--; answered.isExempt {
		w.exemptCount--
	}
	if code == "" && !answered.precedes(w.lastSuccesses[0]) {
		w.lastSuccesses[0] = sendOrder{answered.sendTime, answered.id}
	}
}

// exemptOvertakenCall exempts a call if a later one has succeeded maxExpectedLatency ago. A slow cluster answers in order, so its bound stays.
// The call counts as answered, or rateLimit would shrink by the share of such calls in every period.
func (w *appendWindow) exemptOvertakenCall(unanswered *call) {
	if unanswered.usesWindow() && !unanswered.isExempt && unanswered.precedes(w.lastSuccesses[len(w.lastSuccesses)-1]) {
		unanswered.isExempt = true
		w.exemptCount++
		w.answeredCount++
	}
}

// recordResult takes the code "" for a success. A refusal says nothing about the latency, and an expiry nothing about the rate.
func (w *appendWindow) recordResult(code dcb.Code, latency time.Duration) {
	if !code.IsTransient() {
		w.answeredCount++
	}
	if code != dcb.CodeOverloaded {
		w.current.RecordLatency(latency)
	}
}

// recordBlockedCall counts the refusal that has blocked a call as an answer, or a rate of such calls would shrink rateLimit below itself.
func (w *appendWindow) recordBlockedCall() { w.answeredCount++ }

func (w *appendWindow) recordTick() {
	copy(w.lastSuccesses[1:], w.lastSuccesses[:])
	w.stallTicks = max(w.stallTicks-1, 0)
	latency := w.current.TakeLatency()
	if latency == 0 {
		return
	}
	w.latency, w.baseLatency = latency, min(cmp.Or(w.baseLatency, latency), latency)
	sizeForRate := int(time.Duration(w.answeredCount) * (w.baseLatency + maxExpectedLatency) / tickInterval)
	w.rateLimit, w.answeredCount = max(sizeForRate, cmp.Or(w.rateLimit, initialRateLimit)*3/4, minWindowSize), 0
}

// isTooLate reports whether an append would time out before its result.
func (w *appendWindow) isTooLate(unsent *call, now time.Time) bool {
	deadline, hasDeadline := unsent.ctx.Deadline()
	return hasDeadline && deadline.Sub(now) < w.baseLatency+2*maxExpectedLatency
}

// backlog holds the calls that were refused as overloaded, and watches the number of all unsent calls.
type backlog struct {
	// refused wait for resendCredit, so that the cluster's refusals stay proportional to its useful work.
	refused      []*call
	resendCredit int
	// callCount, resultCount and hasOverflowed describe the current tick. The bound that overflows is maxOutstandingBytes.
	callCount, resultCount int
	hasOverflowed          bool
	overload               credit.OverloadDetector
}

// recordResult takes a result other than an overload.
func (b *backlog) recordResult(answered *call) {
	addedCredit := 1
	if answered.sends.WasOverloaded() {
		addedCredit = 2 * resendCost
	}
	b.resultCount, b.resendCredit = b.resultCount+1, min(b.resendCredit+addedCredit, maxResendCredit)
}

// recordTick takes the number of calls that wait for the window, and the time since the previous tick.
func (b *backlog) recordTick(blockedCount int, elapsed time.Duration) {
	b.overload.RecordSample(credit.BacklogSample{
		Duration: elapsed, Length: blockedCount + len(b.refused), CallCount: b.callCount, ResultCount: b.resultCount, HasOverflowed: b.hasOverflowed,
	})
	b.callCount, b.resultCount, b.hasOverflowed, b.resendCredit = 0, 0, false, min(b.resendCredit+resendCreditPerTick, maxResendCredit)
}

func (c *Client) getAge(k *call, now time.Time) time.Duration {
	return c.config.RetryTimeout - k.deadline.Sub(now)
}

// countBlockedCalls returns 0 while the sender keeps up with the queue.
func (c *Client) countBlockedCalls(now time.Time) int {
	if len(c.queue) == 0 || c.getAge(c.queue[0], now) < tickInterval/2 {
		return 0
	}
	return len(c.priorityQueue) + len(c.queue)
}

// mustShed reports whether an unsent call must fail as overloaded.
func (c *Client) mustShed(unsent *call, now time.Time) bool {
	if !c.backlog.overload.HasBacklog() || c.current == nil || !unsent.usesWindow() && !unsent.sends.WasOverloaded() {
		return false
	}
	age := c.getAge(unsent, now)
	isLate := age > maxBacklogDelay && c.backlog.overload.IsOverloaded || age > tickInterval && c.current.window.isTooLate(unsent, now)
	return isLate && !resend.IsFollowUp(unsent.ctx)
}

// resendRefusedCalls queues as many as the credit allows.
func (c *Client) resendRefusedCalls() {
	for b := &c.backlog; len(b.refused) > 0 && b.resendCredit >= resendCost; b.resendCredit -= resendCost {
		c.enqueuePriorityCall(b.refused[0])
		b.refused[0], b.refused = nil, b.refused[1:]
	}
}
