package dcb

import (
	"encoding/json"
	"slices"
)

// ErasureType is the type of a tombstone: the event that records the erasure of one earlier event. It has that event's
// tags, and an Erasure as its data. Only the store appends tombstones, and no query item names their type.
const ErasureType = "tagstore:Erasure"

// Erasure identifies the event that a tombstone has erased.
type Erasure struct {
	Position uint64 `json:"position"`
	Type     string `json:"type"`
	// IndexInAppend is as in SequencedEvent.
	IndexInAppend uint32 `json:"indexInAppend,omitzero"`
}

// NewTombstone returns the event that erases erased.
func NewTombstone(erased *SequencedEvent) Event {
	data, _ := json.Marshal(Erasure{Position: erased.Position, Type: erased.Type, IndexInAppend: erased.IndexInAppend}) // It cannot fail.
	return Event{Type: ErasureType, Tags: erased.Tags, Data: data, Quantity: new(int64)}
}

// IsTombstone is the second result of GetErasure.
func (e *Event) IsTombstone() bool {
	_, isTombstone := e.GetErasure()
	return isTombstone
}

// GetErasure reports whether e is a tombstone, and returns its content.
func (e *Event) GetErasure() (erasure Erasure, isTombstone bool) {
	if e.Type != ErasureType || e.GetQuantity() != 0 || e.Ordinary {
		return Erasure{}, false
	}
	var decoded Erasure
	err := json.Unmarshal(e.Data, &decoded)
	return decoded, err == nil && uint64(decoded.IndexInAppend) < min(decoded.Position, MaxAppendEvents)
}

// MatchesErasure reports whether event is the tombstone of an event that matches the item.
func (item QueryItem) MatchesErasure(event *Event) bool {
	erasure, isTombstone := event.GetErasure()
	return isTombstone && item.Matches(&Event{Type: erasure.Type, Tags: event.Tags})
}

// EraseRequest removes the data and metadata of the events that match Query, and the receipts of their appends.
type EraseRequest struct {
	// Query must have an item.
	Query Query `json:"query"`
	// Confirm must be set to erase. Without it the result only reports what would be erased.
	Confirm bool `json:"confirm"`
}

// Validate returns a CodeInvalidArgument error that names the first invalid field.
func (r *EraseRequest) Validate() error {
	if len(r.Query.Items) == 0 {
		return newInvalidError("query.items is empty; an erasure requires at least 1 item")
	}
	return (&ReadRequest{Query: r.Query}).Validate()
}

// EraseResult describes the matching events at or before Position. After a confirmed call, all of them are erased.
type EraseResult struct {
	Position uint64 `json:"position"`
	// EventCount counts those that the call has erased, or would erase. AlreadyErasedCount counts the others.
	EventCount         uint64 `json:"eventCount"`
	AlreadyErasedCount uint64 `json:"alreadyErasedCount"`
}

// ValidateCopy is Validate for an append that a restore or an import has copied from a store. It admits erased events, ErasureType,
// and the excess of Event.CountNamespaceBytes.
func (r *AppendRequest) ValidateCopy() error {
	maxTotalBytes := MaxAppendTotalBytes
	for index := range r.Events {
		maxTotalBytes += r.Events[index].CountNamespaceBytes()
	}
	if !slices.ContainsFunc(r.Events, func(event Event) bool { return event.Erased || event.Type == ErasureType }) {
		return r.validateFields(maxTotalBytes)
	}
	plain := *r
	plain.Events = slices.Clone(r.Events)
	for index := range plain.Events {
		event := &plain.Events[index]
		if event.Erased && len(event.Data)+len(event.Metadata)+len(r.Receipt.Result) > 0 {
			return newInvalidError("events[%d].erased is true, but there is data, metadata or a result", index)
		}
		if erasure, isTombstone := event.GetErasure(); isTombstone {
			event.Type = erasure.Type
		}
		if event.Type == ErasureType {
			event.Type, event.Ordinary = "ordinary", false
		}
		event.Erased = false
	}
	return plain.validateFields(maxTotalBytes)
}
