package decide

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	// A decision fails after maxFailureCount transient errors, about 15 s of retries.
	maxFailureCount = 36
	minRetryDelay   = 5 * time.Millisecond
	maxRetryDelay   = 500 * time.Millisecond
	// slowRetryFailureCount failures raise the delay to 320 ms.
	slowRetryFailureCount = 6
)

// decisionState names what a decision waits for. A decision whose wait has ended is in scheduler.resumed.
type decisionState uint8

const (
	stateQueued     decisionState = iota // its first attempt, or the next one
	stateDelayed                         // its retry time
	stateLookingUp                       // a Lookup, or the Read of a ReplayReview
	stateLocking                         // a lock
	stateLoading                         // an entry that is not ready
	stateRunning                         // the batch
	stateAppending                       // an Append
	stateConfirming                      // an Append without events
	stateFinished
)

// decision is a command on its way to an answer.
type decision struct {
	// command is nil once it has been answered.
	command *Command
	state   decisionState
	// index is the decision's index in scheduler.decisions.
	index             int
	arrivedAt         uint64
	queuedAt, retryAt time.Duration
	// The wait before exemptUntil is not bounded. lateRoute is nil until its lateCount includes the decision.
	exemptUntil time.Duration
	lateRoute   *entry

	// inputs has one element per item, from the first attempt on.
	inputs       []input
	inlineInputs [3]input
	route        *entry
	chain        *chain
	fenceToken   dcb.FenceToken
	// startedAt is the stamp of the attempt's start.
	startedAt uint64
	// locks is sorted. usedLockCount is 0 until the decision uses them all.
	locks         []*lock
	inlineLocks   [2]*lock
	usedLockCount int

	// holdsKey is set while other decisions with that key must wait. keySuccessor is the next of those.
	holdsKey     bool
	keyHash      uint64
	keySuccessor *decision
	// keyWaitDeadline is maxQueueDelay after the first refusal in the queue of the held key, or 0.
	keyWaitDeadline time.Duration

	// refold is the last private entry that the decision has waited for. That wait ends before a page's last slice is folded.
	refold *entry
	// requiredTags are those of the decision's lookups (precheck.go).
	requiredTags []string
	// original is set while the decision is replayed on the log before the append that holds its key.
	original *dcb.KeyStatus
	// lastRun is that replay, or else a run whose append may be the one that holds the key (receipt.go).
	lastRun *RecordedRun
	// deniedAppend is the last member that was outside the token's scope (refusal.go).
	deniedAppend *Append

	executionCount, failureCount, conflictCount, cutCount int
	needsLookup, isAdmitted, isStarving, hasPassedProbe   bool
	lockPolicy                                            lockPolicy
	// hasFailedSlot is set once the decision has restarted after a foldFailure in the slot of its run.
	hasFailedSlot bool
}

// input is an item of a decision.
type input struct {
	entry *entry
	// lock is nil unless the attempt locks the item.
	lock *lock
	// watch is nil unless the item is narrow, and the decision has waited for the lock of its route.
	watch *watch
	// isNarrow is set for an item that lies inside the route.
	isNarrow bool
}

// Submit starts command.
func (e *Executor) Submit(command *Command) {
	assert(command.Key != "" && (command.RouteIndex < len(command.Items) || command.QueryError != nil), "a command has no Key or no route item")
	d := e.freeDecisions.take()
	d.command, d.arrivedAt, d.queuedAt, d.chain, d.executionCount = command, e.takeStamp(), Never, &e.chains[0], command.Answer.ExecutionCount
	e.precheck.requireCommandLookup(d, e.now)
	e.scheduler.window.recordArrival()
	e.scheduler.monitor.RecordArrival()
	isOverloaded := e.scheduler.refusesCommand(command)
	if e.scheduler.addDecision(d); isOverloaded {
		e.failDecision(d, ErrOverloaded)
	} else {
		e.scheduler.queued.pushBack(d)
	}
}

func (e *Executor) advanceDecisions() {
	e.scheduler.setQueueTimes(e.now)
	e.scheduler.resumeDelayedDecisions(e.now)
	for {
		queue := e.scheduler.chooseQueue(len(e.runner.batch.Runs))
		if queue == nil {
			return
		}
		if queue == &e.scheduler.queued {
			e.prepareDecisions(queue.elements[queue.start:])
		}
		switch d := queue.popFront(); d.state {
		case stateQueued, stateDelayed:
			e.startAttempt(d)
		case stateLocking:
			e.acquireLocks(d)
		case stateLoading:
			e.loadInputs(d)
		default:
			assert(d.state == stateFinished, "a decision was resumed while it waits for a request or a batch")
		}
	}
}

// restartDecision schedules another attempt of d, which is in no list of waiters.
func (e *Executor) restartDecision(d *decision) {
	e.leaveLocks(d)
	if d.state = stateQueued; !e.scheduler.deferRestart(d) {
		e.scheduler.restarted.pushBack(d)
	}
}

func (e *Executor) startAttempt(d *decision) {
	if !e.keys.acquireKey(d) {
		return
	}
	if d.command.QueryError != nil {
		e.rejectDecision(d, d.command.QueryError)
		return
	}
	if d.inputs == nil {
		e.items.pinInputs(d)
	}
	if d.joinsLateQueue(e.now) {
		e.refuseExcess(d)
		return
	}
	if e.scheduler.mayRefuse(d.command) && (d.exceedsRouteLimit(e.now) || d.isRouteOverloaded(&e.environment)) {
		e.failDecision(d, ErrOverloaded)
		return
	}
	if !e.scheduler.admitDecision(d) {
		return
	}
	if e.precheck.requireTagLookups(d, nil, e.now); d.needsLookup {
		e.sendLookup(&Lookup{Request: dcb.KeyRequest{IdempotencyKey: d.command.Key, RequiredTags: d.requiredTags}, decision: d})
		return
	}
	behind := e.prepareRareReader(d)
	for _, in := range d.inputs {
		// An entry whose fold fails late in its history stays far behind, so d would never reach the check in loadInputs.
		if err := e.items.checkFoldFailure(in.entry, d); err != nil {
			e.rejectDecision(d, err)
			return
		}
		if behind == nil && in.entry.isFarBehind() {
			behind = in.entry
		}
	}
	if behind != nil {
		d.state = stateQueued
		e.waitForEntry(d, behind)
		e.items.requestRead(behind, true)
		return
	}
	d.startedAt = e.takeStamp()
	e.chooseLocks(d)
	e.acquireLocks(d)
}

// detachInputs gives d private entries, which fold the events between a checkpoint and the position before.
func (e *Executor) detachInputs(d *decision, before uint64) {
	e.scheduler.leaveRoute(d)
	for i, in := range d.inputs {
		d.inputs[i] = input{entry: newPrivateEntry(in.entry.Item, in.entry.findCheckpoint(before), before)}
		e.releaseInput(d, in)
	}
	d.route, d.refold = d.inputs[d.command.RouteIndex].entry, nil
}

func (d *decision) isDetached() bool { return d.route.before != 0 }

func (e *Executor) releaseInput(d *decision, in input) {
	if in.watch != nil {
		d.route.closeWatch(in.watch)
	}
	e.items.cache.unpinEntry(in.entry)
}

// releaseDecision frees the entries and the key of a finished decision that has no append in flight.
func (e *Executor) releaseDecision(d *decision) {
	for _, in := range d.inputs {
		e.releaseInput(d, in)
	}
	if next := e.keys.releaseKey(d); next != nil {
		next.queuedAt = e.now
		e.scheduler.restarted.pushBack(next)
	}
}

// preloadInputs starts the reads of the narrow items of d, and the first read of an unlocked route, while d waits for locks.
func (e *Executor) preloadInputs(d *decision) {
	if d.inputs[d.command.RouteIndex].lock != nil {
		e.items.watchNarrowInputs(d)
		return
	}
	if !d.command.IsOwned {
		return
	}
	for i := range d.inputs {
		if in := &d.inputs[i]; (in.isNarrow || in.entry == d.route) && !in.entry.isLoaded() {
			e.loadInput(d, in)
		}
	}
}

// loadInputs runs d, which has its locks, or makes it wait for the first entry that is not ready.
func (e *Executor) loadInputs(d *decision) {
	if refold := d.refold; refold != nil && refold.openCopies().updateErr != nil {
		d.refold = nil
		e.rejectDecision(d, refold.copies.updateErr)
		return
	}
	// A run that is discarded for a missing lookup would invalidate the later runs of its batch.
	if e.precheck.requireTagLookups(d, nil, e.now); d.needsLookup {
		e.restartDecision(d)
		return
	}
	var blocker *entry
	for i := range d.inputs {
		in := &d.inputs[i]
		if err := e.items.checkFoldFailure(in.entry, d); err != nil {
			e.rejectDecision(d, err)
			return
		}
		if in.entry.isFarBehind() || in.lock == nil && e.needsLock(d, in) {
			// A read has revealed a long history, which other writers must not wait for, or another writer.
			e.restartDecision(d)
			return
		}
		if e.loadInput(d, in) {
			blocker = cmp.Or(blocker, e.items.loadState(in.entry))
		} else {
			blocker = cmp.Or(blocker, in.entry)
		}
	}
	switch {
	case blocker != nil:
		if d.state = stateLoading; e.waitForEntry(d, blocker) {
			d.state = stateQueued
		}
	case d.chain.locker.admitRun(d, e.now):
		e.addRun(d)
	default:
		d.recordMissedTurn(e.now)
		e.restartDecision(d)
	}
}

// waitForEntry resumes d at the next change of item. It reports whether d had to leave its locks for that.
func (e *Executor) waitForEntry(d *decision, item *entry) bool {
	item.waiters = append(item.waiters, d)
	// A refold reads a whole history, and an append in flight may itself wait for a lock.
	isRefold, awaitsAppend := item.before != 0, len(item.tentative) > 0 && !item.isReading
	if isRefold {
		d.refold = item
	}
	if len(d.locks) == 0 || !isRefold && !awaitsAppend {
		return false
	}
	e.leaveLocks(d)
	return true
}

// loadInput reports whether an append that is based on the entry of in will probably
// commit. Otherwise a request in flight will wake the entry's waiters.
func (e *Executor) loadInput(d *decision, in *input) bool {
	item := in.entry
	if in.lock != nil && item.grantedAt < in.lock.grantedAt {
		if item.isReading {
			return false
		}
		e.items.applyGrant(item, in.lock)
	}
	if len(item.tentative) > 0 {
		return !item.isStale() && !e.config.DisableChains && d.chain.canExtend(item) && (item.handoffID == 0 || in.lock != nil)
	}
	if in.isNarrow && e.items.deriveFromRoute(d.route, item) {
		return true
	}
	if in.isWatched(d.route) && !e.loadInput(d, &d.inputs[d.command.RouteIndex]) {
		// d waits for its route, and asks again.
		return true
	}
	// Loading the route may have applied a note, or more events than the watch keeps.
	if in.isWatched(d.route) {
		if e.items.applyWatch(d.route, in); item.isReading || !item.isStale() {
			return !item.isReading
		}
	}
	isSoleWriter := (d.command.IsOwned || !e.hasPeers) && e.now >= item.contendedUntil && !in.isNarrow
	if !item.isStale() && !d.mayLackForeignEvents(in) && (in.lock != nil || isSoleWriter || item.loadedAt > d.arrivedAt) {
		return true
	}
	// The position that an owner has seen covers its own appends.
	hasMissedAppends := d.route.staleAt > 0 && d.route.isStale()
	e.items.requestRead(item, d.executionCount > 0 || item.staleAt > 0 || hasMissedAppends || in.lock == nil && !d.command.IsOwned)
	return false
}

// mayLackForeignEvents reports whether in is narrow, and older than what the holders before d have written to its route.
func (d *decision) mayLackForeignEvents(in *input) bool {
	l := d.inputs[d.command.RouteIndex].lock
	return in.isNarrow && l != nil && in.entry.loadedAt < l.grantedAt && in.entry.position < l.acquisition.Grant.ChangedAt
}

// retryAfterError attempts d again after a growing delay, or fails it with err.
func (e *Executor) retryAfterError(d *decision, err error) {
	storeError := dcb.ConvertError(err)
	if d.failureCount++; !storeError.Code.IsTransient() || d.failureCount > maxFailureCount {
		e.failDecision(d, err)
		return
	}
	e.scheduler.leaveRoute(d)
	backoff := peerhealth.Backoff(d.failureCount - 1)
	e.scheduler.delayDecision(d, e.now+max(backoff.GetDelay(minRetryDelay, maxRetryDelay), storeError.RetryAfter))
}

func (e *Executor) sweepDecisions() {
	for _, d := range slices.Backward(e.scheduler.takeSweep()) {
		if err := d.command.Call.Err(); err != nil {
			e.failDecision(d, err)
		} else {
			e.boundWait(d)
		}
	}
}

// failDecision finishes d with an error that is not the decider's verdict.
func (e *Executor) failDecision(d *decision, err error) {
	if d.state == stateAppending {
		d.command.KeyMayBeUsed, d.command.MayHaveCommitted = true, true
	}
	e.finishDecision(d, d.command.BuildFailure(d.original, err))
}

// BuildFailure returns the answer for an error that is not the decider's verdict. original is nil unless the key is known to have committed.
func (c *Command) BuildFailure(original *dcb.KeyStatus, err error) (answer Answer) {
	if original != nil {
		answer, c.MayHaveCommitted = NewCommitAnswer(Failed, original.FirstPosition, original.LastPosition), true
	}
	if answer.Err = err; c.MayHaveCommitted && dcb.GetCode(err) != dcb.CodeOutcomeUnknown {
		unknown := dcb.Errorf(dcb.CodeOutcomeUnknown, "a run with idempotency key %q may have committed", c.Key)
		if _, isUnwrapped := err.(*dcb.Error); isUnwrapped { //nolint:errorlint // Only such an error reaches the origin of a forwarded command.
			unknown.Message, answer.Err = fmt.Sprintf("%s, and the last one failed: %v", unknown.Message, err), unknown
		} else {
			// The code is that of the first error, and callers can still test for the cause.
			answer.Err = fmt.Errorf("%w (%w)", unknown, err)
		}
	}
	return answer
}

// finishDecision answers d in any state but stateFinished. The lists in which it waits skip it.
func (e *Executor) finishDecision(d *decision, answer Answer) {
	assert(d.state != stateFinished, "a decision was answered twice")
	if e.leaveLocks(d); d.isAdmitted && answer.Verdict != Failed {
		d.recordAnswer(e.now)
		e.scheduler.monitor.RecordVerdict()
	}
	e.scheduler.leaveRoute(d)
	if answer.Verdict == Refused || answer.Verdict == TokenOutdated {
		e.shedKeyWaiters(d)
	}
	// The reply to an append in flight still needs the entries.
	isAppending := d.state == stateAppending || d.state == stateConfirming
	if d.state = stateFinished; !isAppending {
		e.releaseDecision(d)
	}
	if e.scheduler.removeDecision(d); d.lateRoute != nil {
		d.lateRoute.lateCount--
	}
	answer.ExecutionCount = d.executionCount
	d.command.Answer = answer
	e.output.Answered = append(e.output.Answered, d.command)
	d.command = nil
}

// NewCommitAnswer returns an answer with the positions of a commit.
func NewCommitAnswer(verdict Verdict, firstPosition, lastPosition uint64) Answer {
	return Answer{Verdict: verdict, DecidedAt: firstPosition - 1, EventCount: int(lastPosition-firstPosition) + 1}
}
