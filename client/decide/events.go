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
		event, clone := &events[i], dcb.Event{Type: events[i].Type}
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

// appendSortedTags returns buffer with the distinct elements of tags in order, and that part of it.
func appendSortedTags(buffer, tags []string) (extended, sorted []string) {
	extended = append(buffer, tags...) //nolint:gocritic // extended replaces buffer.
	slices.Sort(extended[len(buffer):])
	return extended, slices.Clip(slices.Compact(extended[len(buffer):]))
}
