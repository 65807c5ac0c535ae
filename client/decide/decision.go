package decide

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// decision is a command on its way to a final answer. Until it is finished it
// waits for exactly one thing: an owner, a turn, an entry, a timer or the store.
type decision struct {
	command         any
	key             string
	keyCreatedAfter uint64
	// commandHash is 0 unless the caller chose the key.
	commandHash uint64
	fenceToken  dcb.FenceToken
	items       []Item
	// routeIndex is the index of the item whose owner runs the command.
	routeIndex int
	// backlogBucket counts the decision, if it is local.
	backlogBucket *int

	// A local decision has ctx and caller; a forwarded one has origin and originID.
	ctx      context.Context
	caller   caller
	origin   *peer
	originID uint64
	// owner is the process that the decision was forwarded to and waits for.
	owner *peer

	// route is set once the decision stays in this process, and entries, one per item, once it is admitted.
	route         *entry
	entries       []*entry
	inlineEntries [3]*entry
	// freshAfter is the stamp after which an entry must have been refreshed to count as current.
	freshAfter uint64
	arrivedAt  uint64
	// turnKeys are the turns still to acquire, in order.
	turnKeys  []uint64
	heldTurns []*turn
	// refusal is the last execution's verdict while it awaits confirmation.
	refusal *refusal
	// original is the append that holds the key, once it is known.
	original *dcb.KeyStatus

	// index is the decision's index in engine.decisions.
	index                                                       int
	executionCount, conflictCount, failureCount, admissionCount int
	// keyMayBeUsed: an earlier run may have committed, or may yet.
	keyMayBeUsed bool
	needsProbe   bool
	// mayHaveCommitted: that run is part of this call, so no error may claim that nothing committed.
	mayHaveCommitted bool
	// isOwned: this process owns the route item. staysLocal: never forward again.
	isOwned, staysLocal bool
	// needsHead: reads take a fresh head. Otherwise they stop at engine.seenPosition, which
	// saves a round trip and covers the writes of this owner and of earlier holders of its turns.
	needsHead bool
	// isShared: the previous command on the route item came from another process.
	isShared                   bool
	isAwaitingTurn, isFinished bool
}

// answer is an Outcome without type parameters.
type answer struct {
	result any
	// encodedResult is nil unless the result has been encoded already.
	encodedResult  []byte
	decidedAt      uint64
	eventCount     int
	executionCount int
}

// caller is the callback of DecideAsync without type parameters.
type caller interface{ receiveAnswer(a answer, err error) }

func (e *engine) trackDecision(d *decision) {
	d.index, d.arrivedAt = len(e.decisions), e.takeStamp()
	e.decisions = append(e.decisions, d)
}

func (d *decision) runStep(e *engine) { e.startLocalDecision(d) }

func (e *engine) startLocalDecision(d *decision) {
	e.trackDecision(d)
	if err := e.checkAbandoned(d); err != nil {
		e.failDecision(d, err)
		return
	}
	if d.key == "" {
		d.keyCreatedAfter = e.seenPosition
		var buffer [2 * keyPrefixLength]byte
		d.key = string(strconv.AppendUint(append(buffer[:0], e.keyPrefix...), e.takeStamp(), 36))
	}
	d.routeIndex = e.frequencies.chooseRoute(d.items)
	if d.backlogBucket = e.backlog.admitCommand(d.items[d.routeIndex].key); d.backlogBucket == nil {
		e.failDecision(d, errOverloaded)
		return
	}
	e.routeDecision(d)
}

// routeDecisions takes at most maxPrefetchCount decisions.
func (e *engine) routeDecisions(decisions []*decision) {
	e.prefetchExecutions(decisions)
	for _, d := range decisions {
		e.routeDecision(d)
	}
}

// routeDecision starts d from the beginning, at its owner or in this process.
func (e *engine) routeDecision(d *decision) {
	if d.origin != nil && !d.origin.hasLeft && d.origin.session.findOwner(d.items[d.routeIndex].key).processID != e.group.processID {
		e.finishDecision(d, answer{}, errNotOwner)
	}
	if d.isFinished || e.waitForGroup(d) || e.forwardDecision(d) {
		e.suspendDecision(d)
		return
	}
	if d.route == nil {
		route := e.cache.pinEntry(d.items[d.routeIndex])
		d.route, d.needsProbe = route, d.needsProbe || d.keyMayBeUsed && e.now.Before(e.probesUntil)
		if d.isOwned {
			e.balancer.recordDecision(route.key)
		}
		e.filter.trackRoute(route, d.items)
		d.isShared = route.loadedAt > 0 && route.lastOrigin != d.origin
		route.lastOrigin = d.origin
		// Concurrent commands on one item reveal a hot tag a round trip before the first conflict does.
		if d.isShared || !d.isOwned && route.admittedCount > 0 {
			e.recordSharedItem()
		}
	}
	e.runDecision(d)
}

// runDecision starts d from the beginning in this process.
func (e *engine) runDecision(d *decision) {
	e.releaseTurns(d)
	if !e.admitDecision(d) {
		return
	}
	if d.entries == nil {
		e.pinEntries(d)
	}
	d.refusal = nil
	if d.needsProbe {
		// A duplicate inside a chain would fail every member behind it.
		e.lookupKey(d, false, func() {
			d.needsProbe = false
			e.routeDecision(d)
		})
		return
	}
	d.needsHead = !d.isOwned || d.executionCount > 0 || d.route.hasOtherWriters || d.route.wasRefused
	e.chooseTurns(d)
	e.acquireNextTurn(d)
}

func (e *engine) pinEntries(d *decision) {
	d.entries = d.inlineEntries[:0]
	for i := range d.items {
		item := d.route
		if i != d.routeIndex {
			item = e.cache.pinEntry(d.items[i])
		}
		item.isInsideRoute = item.key != d.route.key && d.isInsideRoute(i)
		d.entries = append(d.entries, item)
	}
}

// advanceDecision takes the next step of d, which holds its turns, or makes it
// wait for the first entry that is not ready.
func (e *engine) advanceDecision(d *decision) {
	if d.isFinished {
		return
	}
	var blocker *entry
	for i, item := range d.entries {
		if e.isEntryReady(d, i) || e.deriveFromRoute(d, item) {
			continue
		}
		if len(item.tentative) == 0 {
			e.requestRead(item, d.needsHead || item.isInvalidated())
		}
		if blocker == nil {
			blocker = item
		}
	}
	switch {
	case blocker != nil:
		blocker.waiters = append(blocker.waiters, d)
	case d.original != nil:
		e.loadReplayStates(d)
	case d.refusal != nil:
		e.confirmRefusal(d)
	case !d.isOwned && e.isForwardable(d):
		// Contention began during the read. An append from here would cut the owner's first chain.
		e.routeDecision(d)
	case !e.waitForGap(d):
		e.executeDecision(d)
	}
}

// isEntryReady reports whether d can use its entry i. For an execution that is
// only a prediction that the append will not conflict; a refusal relies on it.
func (e *engine) isEntryReady(d *decision, i int) bool {
	item := d.entries[i]
	isFresh := item.refreshedAt > d.freshAfter
	switch {
	case d.original != nil:
		return item.position >= d.original.FirstPosition
	case item.isStale():
		return false
	case d.refusal != nil:
		return isFresh
	case len(item.tentative) > 0:
		return !e.options.DisableChains && e.chain.canExtend(item)
	}
	isSoleWriter := i == d.routeIndex && !item.hasOtherWriters && (d.isOwned || !e.group.hasPeers()) && !d.holdsTurn(item.key)
	return isFresh || isSoleWriter || !d.needsHead && item.loadedAt > d.freshAfter
}

// notifyWaiters schedules the waiters of item for the end of the pass, so that
// many changes of a hot entry advance them once.
func (e *engine) notifyWaiters(item *entry) {
	if len(item.waiters)+len(item.queued) > 0 && !item.isNotified {
		item.isNotified = true
		e.changedEntries = append(e.changedEntries, item)
	}
}

func (e *engine) advanceWaiters() {
	e.admitQueuedDecisions(&e.admission)
	// Advancing a decision can notify further entries.
	for i := 0; i < len(e.changedEntries); i++ {
		item := e.changedEntries[i]
		item.isNotified = false
		for decisions := range slices.Chunk(item.takeAdvancingWaiters(), maxPrefetchCount) {
			if len(decisions) > 1 {
				e.prefetchExecutions(decisions)
			}
			for _, d := range decisions {
				e.advanceDecision(d)
			}
		}
		e.admitQueuedDecisions(&item.admission)
		e.admitQueuedDecisions(&e.admission)
	}
	clear(e.changedEntries)
	e.changedEntries = e.changedEntries[:0]
}

// retryDecision routes d again after delay.
func (e *engine) retryDecision(d *decision, delay time.Duration) {
	e.suspendDecision(d)
	time.AfterFunc(delay, func() { e.postFunc(func() { e.routeDecision(d) }) })
}

// failDecision finishes d with an error that is not the decider's verdict.
func (e *engine) failDecision(d *decision, err error) {
	var a answer
	if d.original != nil {
		a, d.mayHaveCommitted = newCommitAnswer(nil, d.original.FirstPosition, d.original.LastPosition), true
	}
	if d.mayHaveCommitted && dcb.GetCode(err) != dcb.CodeOutcomeUnknown {
		err = dcb.Errorf(dcb.CodeOutcomeUnknown, "an earlier run with idempotency key %q may have committed, and the last one failed: %v", d.key, err)
	}
	if e.lifetime.Err() != nil {
		err = ErrClosed
	}
	e.finishDecision(d, a, err)
}

func (e *engine) finishDecision(d *decision, a answer, err error) {
	if d.isFinished {
		return
	}
	d.isFinished = true
	e.suspendDecision(d)
	for _, item := range d.entries {
		e.cache.unpinEntry(item)
	}
	if d.entries == nil && d.route != nil {
		e.cache.unpinEntry(d.route)
	}
	lastIndex := len(e.decisions) - 1
	last := e.decisions[lastIndex]
	e.decisions[d.index], last.index = last, d.index
	e.decisions = slices.Delete(e.decisions, lastIndex, lastIndex+1)
	e.decisionCount.Add(-1)
	e.backlog.removeCommand(d.backlogBucket)
	a.executionCount, e.seenPosition = d.executionCount, max(e.seenPosition, a.decidedAt+uint64(a.eventCount))
	if d.origin != nil {
		e.sendReply(d, a, err)
	} else {
		d.caller.receiveAnswer(a, err)
	}
}
