package dcb

import "cmp"

// ReadRequest selects the events that match Query with After < position < Before.
type ReadRequest struct {
	Query Query
	After uint64
	// ItemAfter, when not empty, has one position per query item. Item i
	// selects only events after max(After, ItemAfter[i]).
	ItemAfter []uint64
	// Before is exclusive; 0 means no upper bound.
	Before    uint64
	Backwards bool
	// Limit is the maximum event count; 0 means no limit.
	Limit uint64
	// Head, when not 0, is the ReadPage.Head of the read that this request
	// continues. When 0, the read takes a fresh, linearizable head.
	Head uint64
	// ClusterID names the history of all positions of the request.
	ClusterID string `json:",omitzero"`
	// Group, when not nil, keeps only the events of one member. Position is then
	// not safe as the After of a condition on Query.
	Group *Group
	// Times narrows After and Before. Only a whole read takes it: for single pages, use Client.FindRange.
	Times TimeRange `json:",omitzero"`
}

// ReadPage is a size-bounded part of a read. It has all selected events of an append or none, unless the
// request's Limit, After or Before lies inside that append.
type ReadPage struct {
	Events []SequencedEvent
	// Head is the position at which the read is evaluated.
	Head uint64
	// Position, on the last page, is safe as a condition's After unless the read has a
	// Group, and for Client.NewCursor: the last event's position for a forward read cut by Limit, and
	// otherwise min(Head, Before-1). When HasMore is set it is the cursor that
	// ReadRequest.ContinueAfter uses.
	Position uint64
	// ClusterID names the history of the page's positions. Keep it with them, and pass it wherever you pass one.
	ClusterID string `json:",omitzero"`
	// HasMore is true when further pages follow. Such a page may be empty.
	HasMore bool
	// PartialEventCount is the number of events at the end of the page whose append Limit may have cut.
	PartialEventCount int
}

// ContinueAfter returns the request for the page that follows page, which
// must have HasMore set. It lowers Before in a backward read, so the position of
// the whole read is then min(Head, Before-1) with the first request's Before.
func (r ReadRequest) ContinueAfter(page *ReadPage) ReadRequest {
	r.Head, r.ClusterID = page.Head, cmp.Or(page.ClusterID, r.ClusterID)
	if r.Backwards {
		r.Before = page.Position
	} else {
		r.After = page.Position
	}
	if r.Limit > 0 {
		r.Limit -= uint64(len(page.Events))
	}
	return r
}

// CountRequest asks for the total of each item in the positions between After and Before.
type CountRequest struct {
	Items []QueryItem `json:"items"`
	After uint64      `json:"after,omitempty"`
	// Before is exclusive. 0 means no bound.
	Before uint64 `json:"before,omitempty"`
	// ClusterID names the history of After and Before.
	ClusterID string `json:"clusterId,omitempty"`
}

// Total is the number of matching events and the sum of their quantities.
type Total struct {
	Count    uint64 `json:"count"`
	Quantity int64  `json:"quantity"`
}

// CountResult holds one total per requested item, all taken at Position: the head, or Before - 1 if that is lower.
type CountResult struct {
	Totals   []Total `json:"totals"`
	Position uint64  `json:"position"`
	// ClusterID names the history of Position.
	ClusterID string `json:"clusterId,omitempty"`
}

// SubscribeRequest selects the stored and future events that match Query and
// follow its start. At most one of Cursor, After and FromNow may be set.
type SubscribeRequest struct {
	Query Query
	// Cursor is a stored Update.Cursor. After a change of Group, it is the cursors
	// of all previous members, joined by commas.
	Cursor string
	// After is an exclusive position. It is refused where it is ambiguous: with a Group of several
	// members, and in a restored or recovered cluster, unless the client is configured with a cluster ID.
	After uint64
	// FromNow starts at the current head.
	FromNow bool
	// Group, when not nil, keeps only the events of one member.
	Group *Group
}

// Update is one delivery of a subscription. It has all of the subscriber's events
// of an append or none. Without events it is a checkpoint.
type Update struct {
	Events []SequencedEvent
	// Position is the position up to which every matching event was delivered.
	Position uint64
	// Cursor is the value to store. It names Position, its history and the group member.
	Cursor string
	// CaughtUp marks the update with which the subscription first reached the head.
	CaughtUp bool
}
