package index

import (
	"sync"

	"github.com/wildgate/tagstore/internal/protocol"
)

const (
	// SummaryBytes is the size of a recordSummary: two cache lines.
	SummaryBytes   = 128
	maxSummaryTags = 3
	// summariesPerTask takes about 60 µs.
	summariesPerTask = 128
)

// recordSummary is everything that any partition indexes of a record with one
// event. The event extends from eventOffset to the end of the record.
type recordSummary struct {
	address        uint64
	key, eventType protocol.Fingerprint
	digest         uint64
	quantity       int64
	tags           [maxSummaryTags]protocol.Fingerprint
	signatures     [maxSummaryTags]uint32
	partitions     [maxSummaryTags]protocol.PartitionID
	home           protocol.PartitionID
	eventOffset    uint16
	tagCount       uint8
}

// SummaryCache holds the summaries of the latest small records in a ring. A
// record is parsed once, while it is still in the processor's cache, instead of
// being read, verified and hashed by each of its partitions on another core.
// Large records use a ParseCache, whose locks and allocations they can afford.
// Only RunTask, PrefetchSlots and ApplySummary may run concurrently.
type SummaryCache struct {
	config    Config
	summaries []recordSummary
	nextSlot  uint32
	// queued records have the slots just before nextSlot, which RunTask fills.
	queued []queuedRecord
}

type queuedRecord struct {
	record  protocol.Record
	address uint64
	slot    uint32
}

// NewSummaryCache returns a cache of slotCount summaries, at least 1.
func NewSummaryCache(hasher protocol.Hasher, slotCount int) *SummaryCache {
	return &SummaryCache{config: Config{Hasher: hasher}, summaries: make([]recordSummary, max(slotCount, 1))}
}

// QueueRecord returns the slot to pass to ApplySummary for the record at the
// non-zero address. A record that is malformed or does not fit a summary is not cached.
func (c *SummaryCache) QueueRecord(address uint64, record protocol.Record) (slot uint32) {
	if len(record) >= MinSharedRecordBytes || len(c.queued) == len(c.summaries) {
		return 0
	}
	slot, c.nextSlot = c.nextSlot, (c.nextSlot+1)%uint32(len(c.summaries))
	c.queued = append(c.queued, queuedRecord{record: record, address: address, slot: slot})
	return slot
}

var sharedParserPool = sync.Pool{New: func() any { return &recordParser{isShared: true} }}

// GetQueuedCount returns the number of records that wait for their summary.
func (c *SummaryCache) GetQueuedCount() int { return len(c.queued) }

// GetTaskCount returns the number of tasks into which the queued records are split.
func (c *SummaryCache) GetTaskCount() int {
	return (len(c.queued) + summariesPerTask - 1) / summariesPerTask
}

// RunTask parses one part of the queued records.
func (c *SummaryCache) RunTask(task int) {
	taskCount := c.GetTaskCount()
	parser := sharedParserPool.Get().(*recordParser)
	for _, queued := range c.queued[task*len(c.queued)/taskCount : (task+1)*len(c.queued)/taskCount] {
		c.summarizeRecord(parser, queued)
	}
	sharedParserPool.Put(parser)
}

// FinishTasks makes the summaries of all tasks, which must have returned, available.
func (c *SummaryCache) FinishTasks() {
	clear(c.queued)
	c.queued = c.queued[:0]
}

// isQueued reports whether a task may be writing slot.
func (c *SummaryCache) isQueued(slot uint32) bool {
	age := int(c.nextSlot) - int(slot)
	if age <= 0 {
		age += len(c.summaries)
	}
	return age <= len(c.queued)
}

func (c *SummaryCache) summarizeRecord(parser *recordParser, queued queuedRecord) {
	if parser.parseRecord(&c.config, queued.record) != nil {
		return
	}
	event, summary := &parser.events[0], &c.summaries[queued.slot]
	if len(parser.tags) > maxSummaryTags || event.offset+event.length != len(queued.record) {
		return
	}
	*summary = recordSummary{
		address: queued.address, key: parser.key, eventType: event.eventType, digest: parser.digest, quantity: event.quantity,
		home: parser.home, eventOffset: uint16(event.offset), tagCount: uint8(len(parser.tags)),
	}
	for index, tag := range parser.tags {
		summary.tags[index], summary.signatures[index] = tag.fingerprint, uint32(tag.signature)
		summary.partitions[index] = c.config.Hasher.GetPartition(tag.fingerprint)
	}
}

// PrefetchSlots overlaps the cache misses of the next calls of ApplySummary.
func (c *SummaryCache) PrefetchSlots(slots []uint32) {
	var loaded uint64
	for _, slot := range slots {
		if !c.isQueued(slot) {
			loaded += c.summaries[slot].address + uint64(c.summaries[slot].tagCount)
		}
	}
	keepLoaded(loaded)
}

// ApplySummary is Apply for the record at location. It does nothing and returns
// false unless slot of cache holds that record's summary.
func (x *Index) ApplySummary(cache *SummaryCache, slot uint32, location RecordLocation) bool {
	summary, parser := &cache.summaries[slot], &x.parser
	if cache.isQueued(slot) || summary.address != location.Address || location.Position <= x.GetLastPosition() {
		return false
	}
	parser.key, parser.home, parser.digest = summary.key, summary.home, summary.digest
	parser.events = append(parser.events[:0], parsedEvent{
		eventType: summary.eventType, quantity: summary.quantity,
		offset: int(summary.eventOffset), length: int(location.Length) - int(summary.eventOffset),
	})
	parser.tags = parser.tags[:0]
	for index, partition := range summary.partitions[:summary.tagCount] {
		if partition == x.config.Partition {
			parser.tags = append(parser.tags, parsedTag{fingerprint: summary.tags[index], signature: uint64(summary.signatures[index])})
		}
	}
	x.applyParsed(location, parser, parser.tags)
	return true
}
