package blockstore

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// The members of a group read the same runs. The first one lists the events of a run with their
// slots, and each then reads only its own items. The lists hold no payload, so no erasure affects them.

const (
	// slotCacheDivisor sets the cache's share of Config.MemoryBytes.
	slotCacheDivisor = 16
	slotCacheTimeout = 10 * time.Second
	// groupSpanFactor multiplies the range up to which a read by type walks the spans, and does not use the index.
	groupSpanFactor = 64
	// maxVisitedRuns ends a read of small runs, so that it takes a fraction of lookupTimeout even if none is cached.
	maxVisitedRuns = 1024
	// slottedRunBytes estimates a cached run without its slices, and slottedEventBytes is the size of a slottedEvent.
	slottedRunBytes   = 256
	slottedEventBytes = 16
)

// slottedEvent is an event whose home its block covers.
type slottedEvent struct {
	// distance is that of the position from the run's last one. chunkOffset counts from the address of the block.
	distance, chunkOffset, typeIndex uint32
	home                             uint16
	// slot is the dcb.HashGroupTag.
	slot, ordinal uint8
}

// slottedRunKey has all that the content of a slottedRun depends on.
type slottedRunKey struct {
	block                  logExtent
	encodedRows, tagPrefix string
}

type slottedRun struct {
	// mutex makes concurrent members wait for the first. The other fields are immutable once isListed is set.
	mutex    sync.Mutex
	isListed bool
	types    []format.Fingerprint
	events   []slottedEvent
}

// slotCache is safe for concurrent use. It drops the older half of its runs at a time.
type slotCache struct {
	mutex             sync.Mutex
	current, previous map[slottedRunKey]*slottedRun
	// byteCount is that of current.
	byteCount, maxBytes int
}

func (q *readQueue) openSlotCache() *slotCache {
	if q.slotCacheUsedAt = q.env.Now(); q.slotCache == nil {
		q.slotCache = &slotCache{maxBytes: int(q.config.MemoryBytes / slotCacheDivisor)}
	}
	return q.slotCache
}

func (c *slotCache) openRun(listed *run, tagPrefix string) *slottedRun {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.current[slottedRunKey{listed.block, string(listed.encodedRows), tagPrefix}]; found != nil {
		return found
	}
	key := slottedRunKey{listed.block, string(listed.encodedRows), tagPrefix}
	if found := c.previous[key]; found != nil {
		return found
	}
	if c.current == nil || c.byteCount > c.maxBytes/2 {
		c.previous, c.current, c.byteCount = c.current, map[slottedRunKey]*slottedRun{}, 0
	}
	added := new(slottedRun)
	c.current[key], c.byteCount = added, c.byteCount+slottedRunBytes+len(key.encodedRows)+len(tagPrefix)
	return added
}

// memberRead finds the events of one member in a read without tags.
type memberRead struct {
	*rangeReader
	request *protocol.EventRequest
	types   entryindex.TypeSet
	cache   *slotCache
	hasSlot [dcb.MaxGroupMembers]bool
	// visitedBytes sums the blocks of the runs.
	visitedBytes int
	header       protocol.EventHeader
	// isOrdinary is the argument of readMatches.
	isOrdinary map[uint64]bool
	// items is open for itemsBlock.
	items      format.ItemReader
	itemsBlock logExtent
}

func (r *rangeReader) readMemberEvents(cache *slotCache, sections []section, request *protocol.EventRequest) (*protocol.EventReply, error) {
	m := &memberRead{rangeReader: r, request: request, types: entryindex.NewTypeSet(request.Types), cache: cache, isOrdinary: map[uint64]bool{}}
	for slot := range m.hasSlot {
		m.hasSlot[slot] = request.Group.GetSlotMember(uint8(slot)) == request.Group.MemberIndex
	}
	limit, bounds := newReplyLimit(request), matchBounds{isComplete: true}
	maxCount := min(limit.maxEvents, limit.maxBytes/minEventBytes+1)
	// Each section that ends early shortens the range of the later ones.
	rest := positionRange{request.Homes, request.After, request.Through}
	sortSections(sections, request.IsBackward)
	for _, next := range sections {
		r.directoryState, r.after, r.through, r.isBackward = next.directoryState, max(rest.after, next.after), min(rest.through, next.through), request.IsBackward
		if r.after >= r.through {
			continue
		}
		// Only the first position of a run is known to be the boundary of an append: a row without events may be its last.
		var previousStart uint64
		maxLength := min(len(m.matches), maxCount) + scaleLimit(maxCount, next.partitions, request.Homes)
		remainingRuns := scaleLimit(maxVisitedRuns, next.partitions, request.Homes)
		err := r.visitListedRuns(func(listed *run) (bool, error) {
			start := listed.getFirstPosition()
			if previousStart != 0 && (remainingRuns <= 0 || len(m.matches) >= maxLength || m.visitedBytes > maxVisitedBytes*request.Group.GetMemberCount()) {
				if bounds = (matchBounds{resume: max(start, previousStart) - 1}); request.IsBackward {
					rest.after = bounds.resume
				} else {
					rest.through = bounds.resume
				}
				return false, nil
			}
			previousStart, remainingRuns = start, remainingRuns-1
			err := m.addMatches(listed, next.partitions)
			return err == nil, err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(sections) > 1 || request.IsBackward {
		slices.SortFunc(m.matches, func(a, b entryindex.Match) int { return cmp.Compare(a.Position, b.Position) })
	}
	if request.IsBackward {
		slices.Reverse(m.matches)
	}
	selected, reply := *request, &protocol.EventReply{ID: request.ID, Covered: request.Through}
	selected.Group = nil
	return reply, readMatches(r.log, &selected, reply, m.matches, bounds, m.isOrdinary)
}

func (m *memberRead) addMatches(listed *run, homes protocol.PartitionSet) error {
	slotted, err := m.loadRun(listed)
	if err != nil {
		return err
	}
	m.visitedBytes += int(listed.block.length) * len(listed.encodedRows) / 2 / int(max(listed.blockRowCount, 1))
	for index := range slotted.events {
		event := &slotted.events[index]
		if !m.hasSlot[event.slot] {
			continue
		}
		position := listed.lastPosition - uint64(event.distance)
		if m.after < position && position <= m.through && homes.Contains(protocol.PartitionID(event.home)) && m.types.SelectsType(slotted.types[event.typeIndex]) {
			source := newChunkLocator(listed.block, event.chunkOffset, event.ordinal)
			m.matches = append(m.matches, entryindex.Match{Position: position, Timestamp: listed.timestamp, Locator: uint64(source)})
			if slotted.types[event.typeIndex] == m.ordinaryType {
				m.isOrdinary[position] = true
			}
		}
	}
	return nil
}

func (m *memberRead) loadRun(listed *run) (*slottedRun, error) {
	cached := m.cache.openRun(listed, m.request.Group.TagPrefix)
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.isListed {
		return cached, nil
	}
	block, err := m.resolveRun(listed)
	if err != nil {
		return nil, err
	}
	events, err := m.listEvents(block, listed)
	// A removed row lies outside this read, but not outside all others.
	if err != nil || slices.ContainsFunc(m.rows, func(row committedRow) bool { return block.Rows[row.index].IsRemoved }) {
		return &slottedRun{types: block.Types, events: events}, err
	}
	cached.isListed, cached.types, cached.events = true, slices.Clone(block.Types), slices.Clone(events)
	m.cache.mutex.Lock()
	defer m.cache.mutex.Unlock()
	m.cache.byteCount += len(events)*slottedEventBytes + len(block.Types)*format.FingerprintBytes
	return cached, nil
}

// listEvents takes a run that resolveRun has just resolved. The result is valid until its next call.
func (m *memberRead) listEvents(block *loadedBlock, listed *run) ([]slottedEvent, error) {
	group, events := dcb.Group{TagPrefix: m.request.Group.TagPrefix, MemberCount: dcb.MaxGroupMembers}, m.slotted[:0]
	if m.itemsBlock != block.extent {
		m.itemsBlock = block.extent
		m.items.Reset()
	}
	for _, committed := range m.rows {
		row := &block.Rows[committed.index]
		if !block.IsHomeOf(row) {
			continue
		}
		for number, event := range block.GetEvents(row) {
			position := committed.position + uint64(number)
			item, err := m.items.ReadItem(block.encoded, &block.Columns, event.Payload)
			if err != nil || protocol.EncodedEvent(item.Data).DecodeHeader(&m.header) != nil {
				return nil, block.extent.wrapError(fmt.Errorf("event at position %d: %w", position, format.ErrCorrupt))
			}
			events = append(events, slottedEvent{
				distance: uint32(listed.lastPosition - position), chunkOffset: block.Chunks[event.Payload.GetChunkIndex()].Offset, typeIndex: event.TypeIndex,
				home: row.Home, slot: uint8(group.FindMember(m.header.Tags)), ordinal: event.Payload.GetOrdinal(),
			})
		}
	}
	m.slotted = events
	return events, nil
}
