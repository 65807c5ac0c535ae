package backup

import (
	"context"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A store finds an erased event by the start of its append, which the tombstone states as indexInAppend. A file may group
// its lines in other appends than their source, as the output of `tagstore read` does. So an import states the index anew.

func getErasure(event *tagstorev1.Event) (erasure dcb.Erasure, isTombstone bool) {
	if event.Type != dcb.ErasureType {
		return erasure, false
	}
	return new(event.ToDCB()).GetErasure()
}

// replaceEventIndex returns a copy of a tombstone with another indexInAppend.
func replaceEventIndex(tombstone *tagstorev1.Event, erasure dcb.Erasure, index uint32) *tagstorev1.Event {
	replaced := tombstone.ToDCB()
	replaced.Data = dcb.NewTombstone(&dcb.SequencedEvent{Event: dcb.Event{Type: erasure.Type}, Position: erasure.Position, IndexInAppend: index}).Data
	return tagstorev1.FromEvents([]dcb.Event{replaced})[0]
}

// omitEventIndex returns the form in which event is compared, since the sixth release imported tombstones unchanged.
// It ignores the mark of an ordinary event, which a line may lack.
func omitEventIndex(event *tagstorev1.Event) *tagstorev1.Event {
	if erasure, isTombstone := getErasure(&tagstorev1.Event{Type: event.Type, Data: event.Data, Quantity: event.Quantity}); isTombstone {
		return replaceEventIndex(event, erasure, 0)
	}
	return event
}

// tombstoneTargets has the events that the tombstones of a file name.
type tombstoneTargets struct {
	// positions is sorted once the file is validated.
	positions []uint64
	// indexes has, by position, the index of each in its append in the store, once that is known.
	indexes map[uint64]uint32
	// events has, by position, those that the file has.
	events map[uint64]namedEvent
}

// addTombstones refuses one that would erase an event which does not exist yet.
func (t *tombstoneTargets) addTombstones(parsed parsedAppend) error {
	for number, event := range parsed.Events {
		erasure, isTombstone := getErasure(event)
		if !isTombstone || parsed.linePosition == 0 {
			continue
		}
		if erasure.Position >= parsed.linePosition && (!parsed.lineOrigin.mayPredateErasures || slices.Contains(parsed.statedIndexes, number)) {
			return refuseLine(parsed, "the append has a tombstone for position %d; expected a position before its own, %d", erasure.Position, parsed.linePosition)
		}
		t.positions = append(t.positions, erasure.Position)
	}
	return nil
}

func (t *tombstoneTargets) recordAppend(position uint64, eventCount int) {
	first, _ := slices.BinarySearch(t.positions, position)
	for _, target := range t.positions[first:] {
		if target >= position+uint64(eventCount) {
			return
		}
		t.indexes[target] = uint32(target - position)
	}
}

// readStoredAppends records the appends of the targets at or before through, which the store must have.
func (t *tombstoneTargets) readStoredAppends(ctx context.Context, store *Store, through uint64) error {
	count, _ := slices.BinarySearch(t.positions, through+1)
	if count == 0 {
		return nil
	}
	first, err := store.readAppendAt(ctx, t.positions[0])
	if err != nil {
		return err
	}
	last, err := store.readAppendAt(ctx, t.positions[count-1])
	if err != nil {
		return err
	}
	return store.readAppends(ctx, first.Position-1, last.GetLastPosition(), func(page []*storedAppend) error {
		for _, stored := range page {
			t.recordAppend(stored.Position, len(stored.Events))
		}
		return nil
	})
}

// correctTombstones also marks the ordinary events, and refuses a line that may be either. It must see the appends of the file in order.
func (t *tombstoneTargets) correctTombstones(parsed parsedAppend) error {
	if len(t.positions) == 0 || parsed.linePosition == 0 {
		return nil
	}
	t.recordAppend(parsed.linePosition, len(parsed.Events))
	for number, event := range parsed.Events {
		position := parsed.linePosition + uint64(number)
		if hasPosition(t.positions, position) {
			t.events[position] = namedEvent{parsed.lineOrigin, event.Erased}
		}
		if erasure, isTombstone := getErasure(event); isTombstone {
			if !slices.Contains(parsed.statedIndexes, number) {
				var isKnown bool
				if event.Ordinary, isKnown = parsed.lineOrigin.isOrdinary(position, erasure, t.events[erasure.Position]); !isKnown {
					return refuseLine(parsed, `the event at position %d may be the tombstone of position %d, which the file does not have as erased; `+
						`add "ordinary":false to each line of the type %s that an erasure has appended, and "ordinary":true to each that you appended before the sixth release`,
						position, erasure.Position, dcb.ErasureType)
				}
			}
			if index, isKnown := t.indexes[erasure.Position]; isKnown && !event.Ordinary && index != erasure.IndexInAppend {
				parsed.Events[number] = replaceEventIndex(event, erasure, index)
			}
		}
	}
	return nil
}
