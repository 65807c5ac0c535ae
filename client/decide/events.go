package decide

import (
	"bytes"
	"maps"
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// cloneEvents returns events as a read will, so that a fold cannot tell a tentative event from a stored one.
func cloneEvents(events []dcb.Event) []dcb.Event {
	if len(events) == 0 {
		return nil
	}
	memory := new(struct {
		events     [1]dcb.Event
		tags       [3]string
		quantities [1]int64
	})
	clones, tags, quantities := memory.events[:0], memory.tags[:0], memory.quantities[:0]
	for i := range events {
		event, clone := &events[i], dcb.Event{Type: events[i].Type, Erased: events[i].Erased, Ordinary: events[i].Ordinary}
		if len(event.Tags) > 0 {
			tags, clone.Tags = appendSortedTags(tags[len(tags):], event.Tags)
		}
		if len(event.Data) > 0 {
			clone.Data = slices.Clip(bytes.Clone(event.Data))
		}
		if len(event.Metadata) > 0 {
			clone.Metadata = maps.Clone(event.Metadata)
		}
		if quantity := event.GetQuantity(); quantity != 1 {
			quantities = append(quantities[len(quantities):], quantity)
			clone.Quantity = &quantities[0]
		}
		clones = append(clones, clone)
	}
	return clones
}

// scratchEvent is the reused memory of the event for a fold that may modify it, but cannot keep it.
type scratchEvent struct {
	event    dcb.Event
	tags     []string
	data     []byte
	quantity int64
}

// copyEvent returns a copy of event, which is valid until the next call.
func (s *scratchEvent) copyEvent(event *dcb.Event) *dcb.Event {
	s.event = dcb.Event{Type: event.Type, Erased: event.Erased, Ordinary: event.Ordinary, Metadata: maps.Clone(event.Metadata)}
	if len(event.Tags) > 0 {
		s.tags = append(s.tags[:0], event.Tags...)
		s.event.Tags = slices.Clip(s.tags)
	}
	if len(event.Data) > 0 {
		s.data = append(s.data[:0], event.Data...)
		s.event.Data = slices.Clip(s.data)
	}
	if event.Quantity != nil {
		s.quantity, s.event.Quantity = *event.Quantity, &s.quantity
	}
	return &s.event
}

// appendSortedTags returns buffer with the distinct elements of tags in order, and that part of it.
func appendSortedTags(buffer, tags []string) (extended, sorted []string) {
	extended = append(buffer, tags...) //nolint:gocritic // extended replaces buffer.
	slices.Sort(extended[len(buffer):])
	return extended, slices.Clip(slices.Compact(extended[len(buffer):]))
}
