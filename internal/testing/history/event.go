package history

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
)

// ErasableType marks the events that a workload may erase. Their digests omit data and metadata, so their tags must make them unique.
const ErasableType = "Erasable"

// event is a dcb.Event whose payload is replaced by a digest.
type event struct {
	Type string
	// Tags is sorted and has no repetitions.
	Tags     []string `json:",omitempty"`
	Quantity int64
	// Digest covers every field of the dcb.Event.
	Digest uint64
}

type logEvent struct {
	event
	Position  uint64
	Timestamp int64
	// ErasedTags replaces Tags in a tombstone, where they select only the member of a group.
	ErasedTags []string `json:",omitempty"`
	// CommandKey is set if a decision produced the event.
	CommandKey string `json:",omitempty"`
}

// summary stands for a sequence of delivered events, in constant space.
type summary struct {
	Count, FirstPosition, LastPosition uint64
	// Checksum covers the order, positions, timestamps and digests.
	Checksum uint64
}

func convertEvent(source *dcb.Event) event {
	if source.Type == ErasableType {
		source = &dcb.Event{Type: source.Type, Tags: source.Tags, Quantity: source.Quantity}
	}
	tags := normalizeNames(source.Tags)
	digest := mixHash(mixHash(xxhash.Sum64String(source.Type), xxhash.Sum64(source.Data)), uint64(source.GetQuantity()))
	for _, tag := range tags {
		digest = mixHash(digest, xxhash.Sum64String(tag))
	}
	for key, value := range source.Metadata {
		digest += mixHash(xxhash.Sum64String(key), xxhash.Sum64String(value)) // Addition ignores the iteration order.
	}
	return event{Type: source.Type, Tags: tags, Quantity: source.GetQuantity(), Digest: digest}
}

func convertEvents(sources []dcb.Event) []event {
	events := make([]event, len(sources))
	for index := range sources {
		events[index] = convertEvent(&sources[index])
	}
	return events
}

// normalizeNames returns names as a sorted set, without modifying its argument.
func normalizeNames(names []string) []string {
	for index := 1; index < len(names); index++ {
		if names[index-1] >= names[index] {
			return slices.Compact(slices.Sorted(slices.Values(names)))
		}
	}
	return names
}

// mixHash extends an order-sensitive hash with value.
func mixHash(hash, value uint64) uint64 {
	hash = (hash*31 + value + 1) * 0x9e3779b97f4a7c15
	return hash ^ hash>>32
}

func (e *event) matchesItem(item dcb.QueryItem) bool {
	lacksTag := func(tag string) bool { return !slices.Contains(e.Tags, tag) }
	return (len(item.Types) == 0 || slices.Contains(item.Types, e.Type)) && !slices.ContainsFunc(item.Tags, lacksTag)
}

func (s *summary) addEvent(position uint64, timestamp int64, digest uint64) {
	if s.Count == 0 {
		s.FirstPosition = position
	}
	s.Count++
	s.LastPosition = position
	s.Checksum = mixHash(mixHash(mixHash(s.Checksum, position), uint64(timestamp)), digest)
}

func summarizeEvents(events []dcb.SequencedEvent) (result summary) {
	for index := range events {
		delivered := &events[index]
		result.addEvent(delivered.Position, delivered.Timestamp.UnixMicro(), convertEvent(&delivered.Event).Digest)
	}
	return result
}
