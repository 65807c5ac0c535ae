package workload

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// maxUnlimitedRange bounds the positions that a read without a limit, or the
	// catch-up of a subscription, covers. It keeps the cost of a run linear.
	maxUnlimitedRange = 4096
	maxReadLimit      = 50
	maxChainMembers   = 6
)

// GenerateAppend returns an append with a fresh key, and with or without a
// condition and limits.
func (g *Generator) GenerateAppend(head uint64) *dcb.AppendRequest {
	request := &dcb.AppendRequest{Events: g.generateEvents(head), IdempotencyKey: g.GenerateKey()}
	if g.DrawOneIn(2) {
		request.Condition = g.GenerateCondition(head)
		request.ReturnMissedEvents = g.DrawOneIn(4) && head-min(head, request.Condition.After) < maxUnlimitedRange
	}
	if g.DrawOneIn(4) {
		request.Limits = generateList(1+g.IntN(2), func() dcb.Limit { return g.generateLimit(head, request.Events) })
	}
	return request
}

// GenerateCondition returns a condition whose position is rarely beyond head.
func (g *Generator) GenerateCondition(head uint64) *dcb.AppendCondition {
	query := g.GenerateQuery(head)
	condition := &dcb.AppendCondition{FailIfEventsMatch: query, After: g.generatePosition(head), ItemAfter: g.generateItemAfter(head, query)}
	if g.DrawOneIn(50) {
		condition.After = head + g.Uint64N(200)
	}
	return condition
}

// generateLimit usually bounds a stock tag, which it adds to one of events.
func (g *Generator) generateLimit(head uint64, events []dcb.Event) dcb.Limit {
	limit := dcb.Limit{Item: g.generateItem(head), After: g.generatePosition(head)}
	if !g.DrawOneIn(3) {
		limit.Item.Tags, limit.After = []string{"stock of " + g.generateAccount(head)}, 0
		g.MakeEventMatch(events, limit.Item)
	}
	bounds := 1 + g.IntN(7) // A non-empty set of the three bounds.
	if bounds&1 != 0 {
		limit.MaxCount = new(g.Uint64N(4) * 30)
	}
	if bounds&2 != 0 {
		limit.MaxQuantity = new(g.Int64N(3) * 5)
	}
	if bounds&4 != 0 {
		limit.MinQuantity = new(g.Int64N(3) * -5)
	}
	return limit
}

// MakeEventMatch modifies one of events so that it matches item.
func (g *Generator) MakeEventMatch(events []dcb.Event, item dcb.QueryItem) {
	event := &events[g.IntN(len(events))]
	event.Tags = append(event.Tags, item.Tags...)
	if len(item.Types) > 0 {
		event.Type = item.Types[0]
	}
}

// GenerateChain returns chain members, to be sent in order to one gateway. Each
// has seen the matching events of its predecessors and depends on their writers.
func (g *Generator) GenerateChain(head uint64) []*dcb.AppendRequest {
	id, items := g.Uint64()|1, generateList(3, func() dcb.QueryItem { return g.generateItem(head) })
	members := make([]*dcb.AppendRequest, 2+g.IntN(maxChainMembers-1))
	for index := range members {
		first := g.IntN(len(items))
		query := dcb.Query{Items: items[first : first+1+g.IntN(len(items)-first)]}
		events := g.generateEvents(head)
		g.MakeEventMatch(events, query.Items[0])
		members[index] = &dcb.AppendRequest{
			Events: events, IdempotencyKey: g.GenerateKey(),
			Condition: &dcb.AppendCondition{FailIfEventsMatch: query, After: head, Chain: buildChainLink(id, query, members[:index])},
		}
	}
	return members
}

func buildChainLink(id uint64, query dcb.Query, predecessors []*dcb.AppendRequest) *dcb.ChainLink {
	link := &dcb.ChainLink{ID: id, Index: uint64(len(predecessors)) + 1, SeenCounts: make([]uint64, len(query.Items))}
	for _, predecessor := range predecessors {
		for _, event := range predecessor.Events {
			for itemIndex, item := range query.Items {
				if item.Matches(&event) {
					link.SeenCounts[itemIndex]++
					link.DependsOn = append(link.DependsOn, predecessor.Condition.Chain.Index)
				}
			}
		}
	}
	link.DependsOn = slices.Compact(link.DependsOn)
	return link
}

// GenerateRead returns a read that has a limit or covers a bounded range.
func (g *Generator) GenerateRead(head uint64) *dcb.ReadRequest {
	query := g.GenerateQuery(head)
	request := &dcb.ReadRequest{Query: query, ItemAfter: g.generateItemAfter(head, query), Backwards: g.DrawOneIn(3)}
	upperBound := head
	if g.DrawOneIn(4) {
		upperBound = g.generatePosition(head)
		request.Before = upperBound + 1 + g.Uint64N(20)
	}
	request.After = g.generatePosition(upperBound)
	if upperBound-request.After > maxUnlimitedRange || g.DrawOneIn(2) {
		request.Limit = 1 + g.Uint64N(maxReadLimit)
	}
	return request
}

// GenerateCount returns a count. One without items asks for the head.
func (g *Generator) GenerateCount(head uint64) *dcb.CountRequest {
	return &dcb.CountRequest{Items: g.GenerateQuery(head).Items, After: g.generatePosition(head)}
}

// GenerateSubscription returns a subscription from now or from a recent position.
func (g *Generator) GenerateSubscription(head uint64) *dcb.SubscribeRequest {
	request := &dcb.SubscribeRequest{Query: g.GenerateQuery(head), FromNow: g.DrawOneIn(3)}
	if !request.FromNow {
		request.After = head - min(head, g.Uint64N(maxUnlimitedRange))
	}
	return request
}

// AddExceededLimit returns request with only a limit that its own events exceed.
func AddExceededLimit(request dcb.AppendRequest) *dcb.AppendRequest {
	request.Condition, request.ReturnMissedEvents = nil, false
	request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Types: []string{request.Events[0].Type}, Tags: request.Events[0].Tags}, MaxCount: new(uint64(0))}}
	return &request
}
