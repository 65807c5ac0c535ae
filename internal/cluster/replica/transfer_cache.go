package replica

import (
	"runtime"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// transferCacheSlots is the range of positions that the transfer cache covers.
	transferCacheSlots     = 512 << 10
	transferCachePageSlots = 1 << 10
)

// transferCache maps positions to the records that were recently requested
// from peers, so that a record of several partitions is transferred and logged
// once. It is direct-mapped, and its pages are allocated on demand.
type transferCache struct {
	pages [transferCacheSlots / transferCachePageSlots]*[transferCachePageSlots]transferCacheSlot
	// lastPosition spares newer commits a cache miss in pages.
	lastPosition uint64
	// minAddress hides the records that a sweep may have dropped, or that precede a rebuild.
	minAddress uint64
}

type transferCacheSlot struct {
	position uint64
	// location is missing until the record has arrived.
	location location
	// requestedUntil is the timeout of the fetch that asks for the record.
	requestedUntil time.Duration
}

// findSlot returns the zero value if position is not cached.
func (c *transferCache) findSlot(position uint64) transferCacheSlot {
	page := c.pages[position%transferCacheSlots/transferCachePageSlots]
	if position > c.lastPosition || page == nil || page[position%transferCachePageSlots].position != position {
		return transferCacheSlot{}
	}
	slot := page[position%transferCachePageSlots]
	if slot.location.address < c.minAddress {
		slot.location = location{}
	}
	return slot
}

func (c *transferCache) setSlot(slot transferCacheSlot) {
	page := &c.pages[slot.position%transferCacheSlots/transferCachePageSlots]
	if *page == nil {
		*page = new([transferCachePageSlots]transferCacheSlot)
	}
	(*page)[slot.position%transferCachePageSlots] = slot
	c.lastPosition = max(c.lastPosition, slot.position)
}

// prefetchSlots overlaps the cache misses of the calls of findSlot for records.
func (c *transferCache) prefetchSlots(records []protocol.CommittedRecord) {
	var loaded uint64
	for index := range records {
		position := records[index].Commit.Position
		if page := c.pages[position%transferCacheSlots/transferCachePageSlots]; page != nil {
			loaded += page[position%transferCachePageSlots].position
		}
	}
	runtime.KeepAlive(loaded)
}
