package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	maxContendedItems = 1 << 14
	// contentionTimeout is how long an item counts as contended after a refusal.
	contentionTimeout = time.Second
	// maxItemWeight is the share of the append quota that the appends of one
	// contended item may take, so that they cannot starve other appends.
	maxItemWeight = quotaBytes / 4
	// A conflict suggests a random delay of up to retryDelayPerContender for each
	// unfinished append on the item, so that the contenders do not return together.
	retryDelayPerContender = time.Millisecond
	maxRetryDelay          = 250 * time.Millisecond
)

// contendedItem is soft state about a guard that recently refused an append.
// It saves work for appends that are sure to lose; the sequencer still decides
// every commit.
type contendedItem struct {
	refusedAt time.Duration
	// lastMatch is the latest known committed event that matches the item.
	lastMatch uint64
	// appendCount and weight cover the unfinished appends admitted by the item.
	appendCount int64
	weight      int64
	// retryClaim is the unanswered request for the item's lock, and isLocked is set if the previous one had to wait.
	retryClaim  *retryClaim
	isLocked    bool
	nextClaimAt time.Duration
}

// getContentionKey identifies a guard's item and kind.
func getContentionKey(guard *protocol.Guard) protocol.Fingerprint {
	key := sumNames(guard.Item)
	if guard.IsLimit {
		key.Low++
	}
	return key
}

// findContendedItem returns the state of the guard at index, or nil. Chain
// members are exempt: they expect matching events after their position.
func (g *Gateway) findContendedItem(a *appendOperation, index int) *contendedItem {
	if len(g.contended) == 0 || a.getChainLink() != nil {
		return nil
	}
	return g.contended[getContentionKey(&a.commit.Guards[index])]
}

// admitByItem charges a to its busiest contended item. It returns false if it
// refused a.
func (g *Gateway) admitByItem(a *appendOperation) bool {
	var busiest *contendedItem
	for index := range a.commit.Guards {
		if item := g.findContendedItem(a, index); item != nil && (busiest == nil || item.weight > busiest.weight) {
			busiest, a.admittedGuard = item, index
		}
	}
	if busiest == nil {
		return true
	}
	if busiest.weight >= maxItemWeight {
		g.env.Probe("gateway.item_overloaded")
		a.failOperation(g, newOverloadedError("%d appends already contend for one item of this request", busiest.appendCount))
		return false
	}
	a.admittedBy = busiest
	busiest.appendCount++
	busiest.weight += a.weight
	return true
}

// screenContention marks a if it is likely or certain to be refused.
func (g *Gateway) screenContention(a *appendOperation) {
	for index := range a.commit.Guards {
		switch item, guard := g.findContendedItem(a, index), &a.commit.Guards[index]; {
		case item == nil:
		case guard.IsLimit:
			a.skipsWrite = true
		case item.lastMatch > guard.Checked:
			a.markConflict(index, item.lastMatch)
			return
		}
	}
}

// leaveContendedItems records the finished append a. firstPosition is 0 unless its events are committed.
func (g *Gateway) leaveContendedItems(a *appendOperation, firstPosition uint64) {
	item := a.admittedBy
	if item == nil {
		return
	}
	item.appendCount--
	item.weight -= a.weight
	if guard := &a.commit.Guards[a.admittedGuard]; firstPosition != 0 {
		if index := slices.IndexFunc(a.commit.Events, func(event protocol.EventSummary) bool { return matchesEvent(&guard.Item, &event) }); index >= 0 {
			item.lastMatch = max(item.lastMatch, firstPosition+uint64(index))
		}
	}
}

// recordReadMatch learns the latest match of a contended item from a read.
func (g *Gateway) recordReadMatch(request *protocol.Lookup, events []protocol.StoredEvent) {
	if len(g.contended) == 0 || len(events) == 0 || request.Kind != protocol.LookupForward {
		return
	}
	if item := g.contended[sumNames(request.Item)]; item != nil {
		item.lastMatch = max(item.lastMatch, events[len(events)-1].Position)
	}
}

// recordRefusal marks a guard of a as contended and returns a retry delay.
// position is the conflicting event's, or 0 for a limit.
func (g *Gateway) recordRefusal(a *appendOperation, guardIndex int, position uint64) time.Duration {
	key := getContentionKey(&a.commit.Guards[guardIndex])
	item := g.contended[key]
	if item == nil {
		item = &contendedItem{}
		if len(g.contended) < maxContendedItems {
			g.contended[key] = item
		}
	}
	item.refusedAt = g.now
	item.lastMatch = max(item.lastMatch, position)
	spread := min(retryDelayPerContender*time.Duration(item.appendCount+1), maxRetryDelay)
	return retryDelayPerContender + time.Duration(g.env.Random().Int64N(int64(spread)))
}

func (g *Gateway) expireContendedItems() {
	maps.DeleteFunc(g.contended, func(_ protocol.Fingerprint, item *contendedItem) bool {
		return g.now-item.refusedAt >= contentionTimeout
	})
}
