package index

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// SummaryBytes is the size of a recordSummary.
	SummaryBytes   = 136
	maxSummaryTags = 3
)

// recordSummary is everything that any partition indexes of a record with one
// event, or of its key entry. The event extends from eventOffset to the end of the record.
type recordSummary struct {
	address               uint64
	key, eventType        protocol.Fingerprint
	digest                uint64
	quantity              int64
	recordHash, eventHash ContentHash
	tags                  [maxSummaryTags]protocol.Fingerprint
	// signatures holds one byte of the event's groupSlots above each signature.
	signatures  [maxSummaryTags]uint32
	partitions  [maxSummaryTags]protocol.PartitionID
	home        protocol.PartitionID
	eventOffset uint16
	tagCount    uint8
	kind        protocol.RecordKind
}

// SummaryCache holds the summaries of the latest small records in a ring. A
// record is parsed once, while it is still in the processor's cache, instead of
// being read, verified and hashed by each of its partitions on another core.
// Large records use a ParseCache, whose locks and allocations they can afford.
//
// The cache has one owner. A SummaryJob fills slots and a SummaryView reads
// them, both on any goroutine. A slot is not reused while either covers it.
type SummaryCache struct {
	summaries []recordSummary
	// Records are numbered in the order of queueing. A record's slot is its
	// number modulo the slot count. Those below finishedEnd are summarized.
	finishedEnd, queuedEnd uint64
	// viewStarts holds the first number of each open view, in ascending order.
	viewStarts []uint64
	queued     []queuedRecord
	job        *SummaryJob
}

type queuedRecord struct {
	record  protocol.Record
	address uint64
	slot    uint32
}

// NewSummaryCache returns a cache of slotCount summaries, at least 1.
func NewSummaryCache(hasher protocol.Hasher, slotCount int) *SummaryCache {
	summaries := make([]recordSummary, max(slotCount, 1))
	job := &SummaryJob{config: Config{Hasher: hasher}, summaries: summaries, parser: recordParser{isShared: true}}
	return &SummaryCache{summaries: summaries, job: job}
}

// QueueRecord returns the slot to pass to ApplySummary for the record at the
// non-zero address. A record that is malformed or does not fit a summary is not cached.
func (c *SummaryCache) QueueRecord(address uint64, record protocol.Record) (slot uint32) {
	oldestInUse, slotCount := c.finishedEnd, uint64(len(c.summaries))
	if len(c.viewStarts) > 0 {
		oldestInUse = c.viewStarts[0]
	}
	if len(record) >= MinSharedRecordBytes || c.queuedEnd-oldestInUse == slotCount {
		return 0
	}
	slot = uint32(c.queuedEnd % slotCount)
	c.queued, c.queuedEnd = append(c.queued, queuedRecord{record: record, address: address, slot: slot}), c.queuedEnd+1
	return slot
}

// GetSlotCount returns the capacity of the cache.
func (c *SummaryCache) GetSlotCount() int { return len(c.summaries) }

// GetQueuedCount returns the number of records that wait for a job.
func (c *SummaryCache) GetQueuedCount() int { return len(c.queued) }

// StartJob returns a job that summarizes the queued records. The caller runs it,
// and calls FinishJob before it starts another.
func (c *SummaryCache) StartJob() *SummaryJob {
	c.job.records, c.queued = c.queued, c.job.records[:0]
	return c.job
}

// FinishJob makes the summaries of job available to new views.
func (c *SummaryCache) FinishJob(job *SummaryJob) { c.finishedEnd += uint64(len(job.records)) }

// OpenView returns the finished summaries, except those in the oldest quarter
// of the ring, which stays free for new records. The caller must call CloseView.
func (c *SummaryCache) OpenView() SummaryView {
	slotCount := uint64(len(c.summaries))
	start := min(c.queuedEnd-min(c.queuedEnd, slotCount-slotCount/4), c.finishedEnd)
	c.viewStarts = append(c.viewStarts, start)
	return SummaryView{summaries: c.summaries, start: start, startSlot: uint32(start % slotCount), count: uint32(c.finishedEnd - start)}
}

// CloseView lets the cache reuse the slots of view.
func (c *SummaryCache) CloseView(view SummaryView) {
	index := slices.Index(c.viewStarts, view.start)
	c.viewStarts = slices.Delete(c.viewStarts, index, index+1)
}

// SummaryJob parses a batch of records.
type SummaryJob struct {
	config    Config
	summaries []recordSummary
	records   []queuedRecord
	parser    recordParser
}

// Run fills the slots of the job's records.
func (j *SummaryJob) Run() {
	for _, queued := range j.records {
		j.summarizeRecord(queued)
	}
	clear(j.records)
}

func (j *SummaryJob) summarizeRecord(queued queuedRecord) {
	parser := &j.parser
	if parser.parseRecord(&j.config, queued.record) != nil {
		return
	}
	summary, kind := &j.summaries[queued.slot], queued.record.GetKind()
	if kind == protocol.KeyEntry {
		if parser.eventCount == 1 {
			*summary = recordSummary{address: queued.address, key: parser.key, digest: parser.digest, recordHash: parser.hash, home: noPartition, kind: kind}
		}
		return
	}
	event := &parser.events[0]
	if len(parser.tags) > maxSummaryTags || event.offset+event.length != len(queued.record) {
		return
	}
	*summary = recordSummary{
		address: queued.address, key: parser.key, eventType: event.eventType, digest: parser.digest, quantity: event.quantity,
		home: parser.home, eventOffset: uint16(event.offset), tagCount: uint8(len(parser.tags)), kind: kind,
		recordHash: parser.hash, eventHash: event.hash,
	}
	for index, tag := range parser.tags {
		summary.tags[index], summary.signatures[index] = tag.fingerprint, tag.signature|uint32(event.slots)>>(8*index)<<signatureWidth
		summary.partitions[index] = j.config.Hasher.GetPartition(tag.fingerprint)
	}
}

// SummaryView is a range of a cache's slots that does not change. The zero value is empty.
type SummaryView struct {
	summaries []recordSummary
	// The view covers count records from the one with the number start.
	start            uint64
	startSlot, count uint32
}

func (v *SummaryView) containsSlot(slot uint32) bool {
	if slot < v.startSlot {
		slot += uint32(len(v.summaries))
	}
	return slot-v.startSlot < v.count
}

// PrefetchSlots overlaps the cache misses of the next calls of ApplySummary.
func (v *SummaryView) PrefetchSlots(slots []uint32) {
	var loaded uint64
	for _, slot := range slots {
		if v.containsSlot(slot) {
			loaded += v.summaries[slot].address + uint64(v.summaries[slot].tagCount)
		}
	}
	keepLoaded(loaded)
}

// ApplySummary is ApplyRecord for the record at location. It does nothing and returns
// false unless slot of view holds that record's summary.
func (x *Index) ApplySummary(view *SummaryView, slot uint32, location RecordLocation) bool {
	if !view.containsSlot(slot) || view.summaries[slot].address != location.Address || location.Position <= x.GetLastPosition() {
		return false
	}
	summary := &view.summaries[slot]
	parsed := parsedRecord{key: summary.key, home: summary.home, digest: summary.digest, hash: summary.recordHash, eventCount: 1, events: []parsedEvent{{
		eventType: summary.eventType, quantity: summary.quantity, hash: summary.eventHash,
		offset: int(summary.eventOffset), length: int(location.Length) - int(summary.eventOffset),
	}}}
	switch summary.kind {
	case protocol.WholeRecord:
		parsed.keyPartition = summary.home
	case protocol.SplitRecord:
		parsed.keyPartition = noPartition
	case protocol.KeyEntry:
		parsed.keyPartition = x.config.Hasher.GetPartition(summary.key)
	}
	tags := make([]parsedTag, 0, maxSummaryTags)
	for index, partition := range summary.partitions[:summary.tagCount] {
		parsed.events[0].slots |= groupSlots(summary.signatures[index] >> signatureWidth << (8 * index))
		if partition == x.config.Partition {
			tags = append(tags, parsedTag{fingerprint: summary.tags[index], signature: summary.signatures[index] & (1<<signatureWidth - 1)})
		}
	}
	x.applyParsed(location, &parsed, tags)
	return true
}
