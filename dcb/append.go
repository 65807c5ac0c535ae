package dcb

// AppendRequest commits Events atomically if Condition and all Limits hold.
//
// Only a chain member may have no events. Such a check writes nothing: its result has the head at which its
// condition held as LastPosition. It also fences its IdempotencyKey, if it has one, and fails if that has committed.
type AppendRequest struct {
	Events    []Event
	Condition *AppendCondition
	Limits    []Limit
	// IdempotencyKey makes resends safe. One is generated when it is empty. A
	// resend is a duplicate if its events differ at most in their metadata.
	IdempotencyKey string
	// ReturnMissedEvents asks that a conflict error carry Error.Missed.
	ReturnMissedEvents bool
	// Receipt is optional. That of a duplicate is not stored.
	Receipt Receipt
	// FenceToken is the latest token that the caller knew when the call began. If
	// it is zero, the client or else the gateway supplies one, and renews it. It must come from the cluster of that client.
	FenceToken FenceToken `json:",omitzero"`
	// CallID is 0, or a number that all sends of one call share. The client supplies it
	// with FenceToken. Error.FenceAge disregards the refusals of sends with the same ID.
	CallID uint32 `json:",omitzero"`
	// CallScope, unless 0, was issued by the cluster to one client, which uses each CallID with it for one call only.
	CallScope uint64 `json:",omitzero"`
	// IsNewKey states that no other call has or will have IdempotencyKey, which makes a conflict
	// cheaper. The client sets it when it generates the key, and it is ignored for other keys.
	IsNewKey bool
	// IsProvisional marks one run of a call that may run again. A conflict or an exceeded limit then fences nothing, except for
	// Limit.FencesKey, and the latter has Error.Totals. All runs share FenceToken and CallID, and a call that does not commit ends with a CheckRequest.
	IsProvisional bool `json:",omitzero"`
}

// NeedsFence reports whether a conflict or an exceeded limit must fence the key, so that no earlier
// send commits afterwards. A conflict applies to all sends of one call anyway. The writer
// of a chain sends a refused decision again, and fences its key only when it gives up.
func (r *AppendRequest) NeedsFence() bool {
	return !r.IsProvisional && (r.Condition == nil || r.Condition.Chain == nil) && (len(r.Limits) > 0 || r.IdempotencyKey != "" && !r.IsNewKey)
}

// AppendCondition refuses an append if an event that matches
// FailIfEventsMatch has a position greater than After.
type AppendCondition struct {
	FailIfEventsMatch Query
	After             uint64
	// ItemAfter, when not empty, has one position per query item. Item i is
	// checked after max(After, ItemAfter[i]).
	ItemAfter []uint64
	// ClusterID names the history of these positions, as ReadPage.ClusterID does. A restored or recovered cluster requires it.
	ClusterID string `json:",omitzero"`
	// Chain is set when the writer also saw events that were still in flight.
	Chain *ChainLink
}

// ChainLink makes an append a member of a chain: a pipeline of appends that
// one writer sends, in Index order, on one stream to one gateway.
//
// The member commits only if every member in DependsOn committed (a duplicate
// does not count), and at most SeenCounts[i] events match item i after that
// item's position. If DependsOn transitively covers the counted events, and
// they all commit after that position, no unseen matching event can exist.
type ChainLink struct {
	// ID is a random non-zero number chosen by the writer.
	ID uint64
	// Index increases by 1 with each member sent, from 1. A decision that is
	// executed again takes a new index.
	Index uint64
	// DependsOn lists indexes in (Index-MaxChainDistance, Index). One that the
	// gateway has not seen fails the member with CodeDependencyFailed.
	DependsOn []uint64
	// SeenCounts is empty (all zero) or has one count per query item.
	SeenCounts []uint64
	// HandoffIDs is empty or has one element per query item: 0, or a
	// LockNote.HandoffID that this chain received in the last 5 s. The item is
	// then checked after the last event of the append that the ID names. The
	// member fails with CodeDependencyFailed unless that append commits first.
	HandoffIDs []uint64
	// Follows is 0, or the index of a member that is sequenced before this one, and need not commit.
	Follows uint64
}

// Limit bounds the total of the events that match Item after After, the
// append's own events included. A nil bound is not checked.
type Limit struct {
	Item        QueryItem `json:"item"`
	After       uint64    `json:"after,omitempty"`
	MaxCount    *uint64   `json:"maxCount,omitempty"`
	MinCount    *uint64   `json:"minCount,omitempty"`
	MaxQuantity *int64    `json:"maxQuantity,omitempty"`
	MinQuantity *int64    `json:"minQuantity,omitempty"`
	// ClusterID names the history of After.
	ClusterID string `json:"clusterId,omitempty"`
	// FencesKey asks a provisional append with a CallScope to fence its key if this is the first limit that fails.
	// A refusal on Error.Totals then needs no check. Error.HasFencedKey states whether the store has done so.
	FencesKey bool `json:"fencesKey,omitempty"`
}

// Admits reports whether total is within the bounds of l.
func (l *Limit) Admits(total Total) bool {
	return (l.MaxCount == nil || total.Count <= *l.MaxCount) && (l.MinCount == nil || total.Count >= *l.MinCount) &&
		(l.MaxQuantity == nil || total.Quantity <= *l.MaxQuantity) && (l.MinQuantity == nil || total.Quantity >= *l.MinQuantity)
}

// AppendResult gives the consecutive positions of a committed append.
type AppendResult struct {
	FirstPosition uint64 `json:"firstPosition"`
	LastPosition  uint64 `json:"lastPosition"`
	// Duplicate is true when an earlier attempt with the same key committed. After
	// a failover, that attempt may belong to this call.
	Duplicate bool `json:"duplicate"`
}
