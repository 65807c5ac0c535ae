package decide

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// chain is the engine's pipeline of appends.
type chain struct {
	id, lastIndex uint64
	commitLatency time.Duration
}

// member is one append in flight.
type member struct {
	engine *engine
	// positions and err are the store's reply.
	positions dcb.AppendResult
	err       error

	decision   *decision
	index      uint64
	stamp      uint64
	sentAt     time.Time
	result     any
	receipt    dcb.Receipt
	fenceToken dcb.FenceToken
	// effects has one element per entry of the decision.
	effects         []effect
	events          []dcb.Event
	dependsOn       []uint64
	inlineDependsOn [1]uint64
	// isCut: the member's writes were removed from its entries.
	isCut         bool
	inlineEffects [3]effect
}

// effect is an item's version after a member, and the member's part in it.
type effect struct {
	version
	// after and seenCount are the member's condition on the item.
	after, seenCount uint64
	// isImplied: the item lies inside the route, and no event that the member saw on the
	// route matches it. So any event that fails its condition also fails the route's.
	isImplied  bool
	writeCount uint32
}

func (c *chain) canExtend(item *entry) bool {
	return c.lastIndex+1-item.getLastWrite().index < dcb.MaxChainDistance &&
		(item.conflictCount < reservationConflictCount || len(item.tentative) < maxUnprovenCount)
}

// runDecider executes d on the state that getState returns for each item index.
func (e *engine) runDecider(d *decision, getState func(i int) any) ([]dcb.Event, any, error) {
	e.states = e.states[:0]
	for i, item := range d.items {
		e.states = append(e.states, State{item.fold, getState(i)})
	}
	d.executionCount++
	e.progressCount.Add(1)
	return e.rules.decide(d.command, e.states)
}

// executeDecision runs d on committed and tentative events and sends its append.
func (e *engine) executeDecision(d *decision) {
	e.seenPosition = max(e.seenPosition, d.route.position)
	if !e.renewFenceToken(d) {
		return
	}
	events, result, err := e.runDecider(d, func(i int) any { return d.entries[i].getLatestVersion().state })
	if d.route.wasRefused = err != nil || len(events) == 0; d.route.wasRefused {
		e.startRefusal(d, result, err)
		return
	}
	m := &member{engine: e, decision: d, events: events, result: result, stamp: e.takeStamp(), sentAt: e.now}
	if err := e.computeEffects(m); err != nil {
		e.failDecision(d, err)
		return
	}
	lacksTurn := false
	for i, item := range d.entries {
		isReadOnly := m.effects[i].writeCount == 0
		lacksTurn = lacksTurn || item.isReadOnly && !isReadOnly && e.needsTurn(d, i) && !d.holdsTurn(item.key)
		item.isReadOnly = isReadOnly
	}
	if lacksTurn {
		e.routeDecision(d)
		return
	}
	m.receipt, m.fenceToken = e.buildReceipt(d, result), d.fenceToken
	e.enqueueMember(m)
	e.releaseUnwrittenTurns(m)
}

func (e *engine) computeEffects(m *member) (err error) {
	m.effects = m.inlineEffects[:0]
	for _, item := range m.decision.entries {
		latest := item.getLatestVersion()
		m.effects = append(m.effects, effect{
			version: latest, after: item.position, seenCount: latest.eventCount - item.eventCount,
			isImplied: item.isInsideRoute && latest.eventCount == 0 && e.filter.provesEmpty(m.decision.route, item.Item),
		})
	}
	for j := range m.events {
		event := &m.events[j]
		for i, item := range m.decision.entries {
			if !item.toQueryItem().Matches(event) {
				continue
			}
			next := &m.effects[i]
			if next.state, err = item.applyEvent(next.state, event); err != nil {
				return err
			}
			e.filter.addEvent(item, event, m.stamp)
			next.eventCount++
			next.writeCount++
		}
	}
	return nil
}

// fillCondition writes the condition of m into buffer.
func (m *member) fillCondition(buffer *appendBuffer, chainID uint64, omitsImplied bool) {
	condition, link := &buffer.condition, &buffer.link
	query := &condition.FailIfEventsMatch
	query.Items, condition.ItemAfter, link.SeenCounts = query.Items[:0], condition.ItemAfter[:0], link.SeenCounts[:0]
	condition.Chain, link.ID, link.Index, link.DependsOn = link, chainID, m.index, m.dependsOn
	for i, item := range m.decision.entries {
		if omitsImplied && m.effects[i].isImplied {
			continue
		}
		query.Items = append(query.Items, item.toQueryItem())
		condition.ItemAfter = append(condition.ItemAfter, m.effects[i].after)
		link.SeenCounts = append(link.SeenCounts, m.effects[i].seenCount)
	}
}

func (e *engine) enqueueMember(m *member) {
	e.chain.lastIndex++
	m.index, m.dependsOn = e.chain.lastIndex, m.inlineDependsOn[:0]
	for _, item := range m.decision.entries {
		if len(item.tentative) > 0 && !slices.Contains(m.dependsOn, item.getLastWrite().index) {
			m.dependsOn = append(m.dependsOn, item.getLastWrite().index)
		}
	}
	for i, item := range m.decision.entries {
		// A query may name an item twice.
		if m.effects[i].writeCount > 0 && (len(item.tentative) == 0 || item.getLastWrite().member != m) {
			item.tentative = append(item.tentative, tentativeWrite{m, m.index, m.effects[i].version})
		}
	}
	e.enqueueRequest(m)
}

func (m *member) sendRequest(e *engine, buffer *appendBuffer) {
	m.fillCondition(buffer, e.chain.id, true)
	buffer.request = dcb.AppendRequest{
		Events: m.events, Condition: &buffer.condition, IdempotencyKey: m.decision.key, KeyCreatedAfter: m.decision.keyCreatedAfter,
		Receipt: m.receipt, FenceToken: m.fenceToken,
	}
	e.client.AppendAsync(e.lifetime, &buffer.request, m.postReply)
}
