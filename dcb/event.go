// Package dcb defines the data model of a dynamic consistency boundary store:
// events, queries, conditions, requests, results and errors.
package dcb

import "time"

// CheckpointType is the event type of the checkpoints of projections. The namespace of a token separates their tags.
const CheckpointType = "tagstore.ProjectionCheckpoint"

// Event is a fact that only an erasure changes. Type and Tags are compared byte for byte.
type Event struct {
	Type string
	// Tags is a set: order and repetition carry no meaning.
	Tags     []string
	Data     []byte
	Metadata map[string]string
	// Quantity is the amount that limits and counts sum. Nil means 1.
	Quantity *int64
	// Erased is set in a stored event whose Data and Metadata an erasure has removed. An append must not set it.
	Erased bool `json:",omitzero"`
	// Ordinary is set in a stored event that has ErasureType and the quantity 0, but is no tombstone. Data formats 1 to 5 admitted
	// that type. An append must not set it.
	Ordinary bool `json:",omitzero"`
}

// GetQuantity returns Quantity, or 1 when it is nil.
func (e *Event) GetQuantity() int64 {
	if e.Quantity == nil {
		return 1
	}
	return *e.Quantity
}

// GetSize returns the bytes that count toward MaxAppendTotalBytes: those of the
// type, tags, data and metadata.
func (e *Event) GetSize() int {
	return len(e.Type) + sumLengths(e.Tags) + len(e.Data) + getMetadataSize(e.Metadata)
}

func sumLengths(names []string) (size int) {
	for _, name := range names {
		size += len(name)
	}
	return size
}

func getMetadataSize(metadata map[string]string) (size int) {
	if len(metadata) == 0 {
		return 0 // Even an empty iteration has a setup cost, and most events have no metadata.
	}
	for key, value := range metadata {
		size += len(key) + len(value)
	}
	return size
}

// SequencedEvent is a committed event. Positions are dense from 1.
type SequencedEvent struct {
	Event
	Position  uint64
	Timestamp time.Time
	// HistoryID is the cluster ID under which the event was committed. With Position it identifies
	// the event in all clusters, also after a restore or a forced recovery.
	HistoryID string
	// IndexInAppend is the number of events that precede this one in its append, whether or not a query matches them.
	IndexInAppend uint32
}

// GetAppendPosition returns the first position of the event's append, which identifies that append.
func (e *SequencedEvent) GetAppendPosition() uint64 { return e.Position - uint64(e.IndexInAppend) }

// EndsAppend reports whether events[index] is the last event of its append among events. For the
// events of an Update or a ReadPage, a consumer that commits only there never exposes a part of an append.
func EndsAppend(events []SequencedEvent, index int) bool {
	return index == len(events)-1 || events[index].GetAppendPosition() != events[index+1].GetAppendPosition()
}
