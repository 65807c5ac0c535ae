package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

const (
	maxContendedItems = 1 << 14
	// contentionTimeout is how long an item counts as contended after a refusal.
	contentionTimeout = time.Second
	// A conflict suggests a random delay of up to retryDelayPerContender for each
	// unfinished append on the item, so that the contenders do not return together.
	retryDelayPerContender = time.Millisecond
	maxRetryDelay          = 250 * time.Millisecond
	// The writers of an item also get retry times that are retryInterval apart, so those that wait count
	// too. Beyond maxRetryBacklog the time is random, because writers that never wait fill any backlog.
	retryInterval   = 2 * time.Millisecond
	maxRetryBacklog = 8 * time.Second
)

// contentionTable is indexed by getContentionKey.
type contentionTable map[protocol.Fingerprint]*contendedItem

// contendedItem is soft state about a guard that recently refused an append.
// It saves work for appends that are sure to lose; the sequencer still decides
// every commit.
type contendedItem struct {
	refusedAt time.Duration
	// lastMatch is the latest known committed event that matches the item.
	lastMatch uint64
	// lastRetryAt is the latest retry time that a conflict has suggested to a writer of the item.
	lastRetryAt time.Duration
	// refusedTotal is the total with which a limit on the item last failed.
	refusedTotal protocol.Total
	// candidate is an append in flight whose commit would fail the deferred ones, which
	// are therefore not written yet. This decides no order between writers: the lock does.
	candidate *appendOperation
	deferred  []*appendOperation
	// appendCount counts the unfinished appends admitted by the item.
	appendCount int64
	// retryClaims are the unanswered requests for the item's lock, oldest first. isLocked is set if the previous one had to wait.
	retryClaims []*retryClaim
	isLocked    bool
	nextClaimAt time.Duration
	// hasSeveralWriters is set once the item has had two retryClaims, in any lanes. A writer that retried early could then take the hold of another.
	hasSeveralWriters bool
	// hasUnusedGrant is set from a grant for which no reply was waiting until the next commit, or conflict of an append that has waited.
	hasUnusedGrant bool
	// hasGrant is set from a grant among several writers until the next commit. awaitsWinner is then set, as by sendEarlyReply, until the next append or grant.
	hasGrant, awaitsWinner bool
	// waiting has the admitted appends that wait for a lock, oldest first. It may include some whose wait has ended.
	waiting []*appendOperation
}

// getContentionKey identifies a guard's item and kind.
func getContentionKey(guard *protocol.Guard) protocol.Fingerprint {
	key := translate.SumNames(guard.Item)
	if guard.IsLimit {
		key.Low++
	}
	return key
}

// findContendedItem returns the state of the guard at index, or nil. Chain
// members are exempt: they expect matching events after their position.
func (items contentionTable) findContendedItem(a *appendOperation, index int) *contendedItem {
	if len(items) == 0 || a.getChainLink() != nil {
		return nil
	}
	return items[getContentionKey(&a.commit.Guards[index])]
}

// joinContendedItem adds a to its busiest contended item, if it has one.
func (g *Gateway) joinContendedItem(a *appendOperation) {
	for index := range a.commit.Guards {
		if item := g.contended.findContendedItem(a, index); item != nil && (a.admittedBy == nil || item.appendCount > a.admittedBy.appendCount) {
			a.admittedBy, a.admittedGuard = item, index
		}
	}
	if item := a.admittedBy; item != nil {
		item.appendCount++
		a.commit.IsOutOfTurn, item.awaitsWinner = item.awaitsWinner, false
	}
}

// beginAttempt starts the checks of a, and marks it if it is likely or certain to be refused.
func (g *Gateway) beginAttempt(a *appendOperation) {
	for index := 0; index < len(a.commit.Guards) && a.conflictPosition == 0; index++ {
		switch item, guard := g.contended.findContendedItem(a, index), &a.commit.Guards[index]; {
		case item == nil:
		case guard.IsLimit:
			a.skipsWrite = a.skipsWrite || !guard.Admits(item.refusedTotal)
		case item.lastMatch > guard.Checked:
			a.markConflict(index, item.lastMatch)
		}
	}
	// An append that expects to exceed a limit writes nothing, so deferring it would save nothing.
	if item := a.admittedBy; item != nil && a.conflictPosition == 0 && !a.skipsWrite && !a.commit.Guards[a.admittedGuard].IsLimit {
		if a.isDeferred = item.candidate != nil; a.isDeferred {
			item.deferred = append(item.deferred, a)
			return
		}
		if a.findOwnMatch(a.admittedGuard) >= 0 {
			item.candidate = a
		}
	}
	g.startChecks(a)
}

// findOwnMatch returns the index of an event of a that matches the item of its guard at guardIndex, or -1.
func (a *appendOperation) findOwnMatch(guardIndex int) int {
	item := &a.commit.Guards[guardIndex].Item
	return slices.IndexFunc(a.commit.Events, func(event protocol.EventSummary) bool { return translate.MatchesEvent(item, &event) })
}

// leaveContendedItem records the finished append a. firstPosition is 0 unless its events are committed.
func (g *Gateway) leaveContendedItem(a *appendOperation, firstPosition uint64) {
	if item := a.admittedBy; item != nil {
		item.appendCount--
		item.dropEndedWaits()
		if firstPosition != 0 && a.findOwnMatch(a.admittedGuard) >= 0 {
			item.hasGrant, item.hasUnusedGrant, item.awaitsWinner = false, false, item.hasGrant
			g.recordMatch(item, firstPosition+uint64(a.findOwnMatch(a.admittedGuard)))
		}
		if item.candidate == a && firstPosition == 0 && item.lastMatch <= a.commit.Guards[a.admittedGuard].Checked {
			// It failed for a reason that the deferred ones may share. One at a time, they would time out.
			g.startDeferredAppends(item)
		}
		g.replaceCandidate(item)
	}
}

// replaceCandidate restarts the deferred appends if the candidate has finished or is known to lose.
func (g *Gateway) replaceCandidate(item *contendedItem) {
	if c := item.candidate; c == nil || !c.finished && item.lastMatch <= c.commit.Guards[c.admittedGuard].Checked {
		return
	}
	deferred := item.deferred
	item.candidate, item.deferred = nil, nil
	for _, a := range deferred {
		if a.isDeferred = false; !a.finished {
			g.beginAttempt(a)
		}
	}
}

// dropLateCandidate starts the appends that are deferred behind a, if a waits for replicas, which they may not need.
func (g *Gateway) dropLateCandidate(a *appendOperation) {
	if item := a.admittedBy; item != nil && item.candidate == a && a.commitBatch == nil && !a.isWaiting {
		g.startDeferredAppends(item)
	}
}

// startDeferredAppends chooses no new candidate, or each append with the problem of the last one would delay the rest again.
func (g *Gateway) startDeferredAppends(item *contendedItem) {
	deferred := item.deferred
	item.candidate, item.deferred = nil, nil
	for _, next := range deferred {
		if next.isDeferred = false; !next.finished {
			g.startChecks(next)
		}
	}
}

// recordReadMatch learns the latest match of a contended item from a read.
func (g *Gateway) recordReadMatch(request *protocol.Lookup, events []protocol.StoredEvent) {
	if len(g.contended) == 0 || len(events) == 0 || request.Kind != protocol.LookupForward && request.Kind != protocol.LookupBackward {
		return
	}
	if item := g.contended[translate.SumNames(request.Item)]; item != nil {
		g.recordMatch(item, max(events[0].Position, events[len(events)-1].Position))
		g.replaceCandidate(item)
	}
}

// markContended returns the item of the guard of a at guardIndex, which has refused a.
func (g *Gateway) markContended(a *appendOperation, guardIndex int) *contendedItem {
	key := getContentionKey(&a.commit.Guards[guardIndex])
	item := g.contended[key]
	if item == nil {
		item = &contendedItem{}
		if len(g.contended) < maxContendedItems {
			g.contended[key] = item
		}
	}
	item.refusedAt = g.now
	return item
}

// recordConflict takes the position of the event that fails a guard of a, and returns a retry delay.
func (g *Gateway) recordConflict(a *appendOperation, guardIndex int, position uint64) time.Duration {
	item := g.markContended(a, guardIndex)
	g.recordMatch(item, position)
	spread := min(retryDelayPerContender*time.Duration(item.appendCount+1), maxRetryDelay)
	delay := retryDelayPerContender + time.Duration(g.env.Random().Int64N(int64(spread)))
	// Appends that only read the item do not refuse each other, and a chain queues for the lock instead.
	if a.getChainLink() != nil || a.findOwnMatch(guardIndex) < 0 {
		return delay
	}
	if item.lastRetryAt-g.now >= maxRetryBacklog {
		return delay + time.Duration(g.env.Random().Int64N(int64(maxRetryBacklog)))
	}
	item.lastRetryAt = max(item.lastRetryAt+retryInterval, g.now)
	return max(delay, item.lastRetryAt-g.now)
}

func (g *Gateway) expireContendedItems() {
	maps.DeleteFunc(g.contended, func(_ protocol.Fingerprint, item *contendedItem) bool {
		return g.now-max(item.refusedAt, item.lastRetryAt) >= contentionTimeout && len(item.retryClaims) == 0
	})
}
