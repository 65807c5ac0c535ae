package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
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
	// holder is an append in flight whose commit would fail the parked ones.
	holder *appendOperation
	parked []*appendOperation
	// holderChecked is the position after which a match fails the holder.
	holderChecked uint64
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
			busiest = item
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

// screenContention marks a as certain to be refused, parks it behind a contender, or makes it the
// holder of its contended items. A parked append holds nothing, so there is no
// deadlock.
func (g *Gateway) screenContention(a *appendOperation) {
	var blocker *contendedItem
	var claims []itemClaim
	for index := range a.commit.Guards {
		switch item, guard := g.findContendedItem(a, index), &a.commit.Guards[index]; {
		case item == nil:
		case guard.IsLimit:
			a.skipsWrite = true
		case item.lastMatch > guard.Checked:
			a.markConflict(index, item.lastMatch)
			return
		case item.holder != nil:
			blocker = item
		default:
			if eventIndex := a.findOwnMatch(index); eventIndex >= 0 {
				claims = append(claims, itemClaim{item: item, eventIndex: eventIndex, checked: guard.Checked})
			}
		}
	}
	if blocker != nil {
		a.isParked = true
		blocker.parked = append(blocker.parked, a)
		return
	}
	a.claims = claims
	for _, claim := range claims {
		claim.item.holder, claim.item.holderChecked = a, claim.checked
	}
}

// itemClaim states that an append's event at eventIndex matches item.
type itemClaim struct {
	item       *contendedItem
	eventIndex int
	checked    uint64
}

// findOwnMatch returns the index of an event of a that matches the condition
// item at itemIndex, or -1.
func (a *appendOperation) findOwnMatch(itemIndex int) int {
	request := a.call.Request
	item := getQueryItems(request.Condition.FailIfEventsMatch)[itemIndex]
	return slices.IndexFunc(request.Events, func(event dcb.Event) bool { return item.Matches(&event) })
}

// releaseContendedItems restarts the appends parked behind the finished append
// a. firstPosition is 0 unless the events of a are committed.
func (g *Gateway) releaseContendedItems(a *appendOperation, firstPosition uint64) {
	if item := a.admittedBy; item != nil {
		item.appendCount--
		item.weight -= a.weight
	}
	var parked []*appendOperation
	for _, claim := range a.claims {
		item := claim.item
		if firstPosition != 0 {
			item.lastMatch = max(item.lastMatch, firstPosition+uint64(claim.eventIndex))
		}
		if item.holder == a {
			parked = append(parked, item.releaseHolder()...)
		}
	}
	g.restartParkedAppends(parked)
}

// releaseHolder returns the appends that were parked.
func (c *contendedItem) releaseHolder() []*appendOperation {
	parked := c.parked
	c.holder, c.parked = nil, nil
	return parked
}

func (g *Gateway) restartParkedAppends(parked []*appendOperation) {
	for _, contender := range parked {
		if !contender.finished {
			contender.isParked = false
			g.beginAttempt(contender)
		}
	}
}

// recordReadMatch learns the latest match of a contended item from a read. The
// appends that follow the read then need not wait for a holder that has already lost.
func (g *Gateway) recordReadMatch(request *protocol.Lookup, events []protocol.StoredEvent) {
	if len(g.contended) == 0 || len(events) == 0 || request.Kind != protocol.LookupForward {
		return
	}
	item, position := g.contended[sumNames(request.Item)], events[len(events)-1].Position
	if item == nil || position <= item.lastMatch {
		return
	}
	item.lastMatch = position
	if item.holder != nil && position > item.holderChecked {
		g.restartParkedAppends(item.releaseHolder())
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
