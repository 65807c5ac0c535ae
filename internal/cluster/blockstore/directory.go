package blockstore

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// A span is logged with the next write once it has targetSpanBytes, or half of maxSpanAge. At maxSpanAge it causes a write.
	targetSpanBytes = 32 << 10
	maxSpanAge      = 100 * time.Millisecond
)

// directoryEntry locates a span, or a page of such entries, whose last position is through.
type directoryEntry struct {
	through uint64
	extent  logExtent
	// firstAddress is the lowest address that it leads to.
	firstAddress uint64
}

// readSpan overwrites loaded.
func (e *directoryEntry) readSpan(log *recordlog.Reader, loaded *span) error {
	err := e.extent.decodePayload(log, loaded)
	if err == nil && loaded.through != e.through {
		return e.extent.wrapError(fmt.Errorf("%w: the span ends at position %d, expected %d", recordlog.ErrDamaged, loaded.through, e.through))
	}
	return err
}

// Code implements protocol.Codable.
func (e *directoryEntry) Code(c *protocol.Codec) {
	c.Position(&e.through)
	e.extent.Code(c)
	distance := e.extent.address - e.firstAddress
	if c.Uvarint(&distance); c.IsDecoding() {
		e.firstAddress = e.extent.address - distance
	}
}

// directoryPage is in order of position, without gaps.
type directoryPage []directoryEntry

// Code implements protocol.Codable.
func (p *directoryPage) Code(c *protocol.Codec) {
	c.CodeVersion()
	protocol.CodeSlice(c, p, (*directoryEntry).Code)
}

// describePage returns the entry of p, which is logged at extent.
func (p directoryPage) describePage(extent logExtent) directoryEntry {
	first := slices.MinFunc(p, func(a, b directoryEntry) int { return cmp.Compare(a.firstAddress, b.firstAddress) })
	return directoryEntry{p[len(p)-1].through, extent, first.firstAddress}
}

// selectRange returns the entries that may have a position in (after, through].
func (p directoryPage) selectRange(after, through uint64) directoryPage {
	p = p[sort.Search(len(p), func(index int) bool { return p[index].through > after }):]
	return p[:min(len(p), 1+sort.Search(len(p), func(index int) bool { return p[index].through >= through }))]
}

// directoryState maps the positions of one chain to their blocks. Its slices are only appended to, so a copy is a snapshot.
type directoryState struct {
	// pages precede spans, which precede open.
	pages, spans directoryPage
	open         span
}

// partitionPositions has the position through which a partition's spans are in the log, and that through which they are durable.
type partitionPositions struct{ logged, durable uint64 }

// unsyncedSpan is durable from the address logEnd.
type unsyncedSpan struct {
	partitions      protocol.PartitionSet
	through, logEnd uint64
}

// directory owns the chains, and logs their spans.
type directory struct {
	*node
	prepared *preparedTable
	// chains is in order of creation. unlogged has those with an open span, in the order in which they got it, the first at openedAt.
	chains, unlogged []*chain
	openedAt         time.Duration
	unsynced         []unsyncedSpan
	// partitions is indexed by ID.
	partitions []partitionPositions
	lineage    logLineage
	// garbageFrom is the lowest address that superseded spans lead to, until the reclaimer has noted it.
	garbageFrom uint64
}

// advanceChain ends the open span of h at position.
func (d *directory) advanceChain(h *chain, position uint64) {
	if len(d.unlogged) == 0 {
		d.openedAt = d.env.Now()
	}
	if h.open.through == h.open.after {
		d.unlogged = append(d.unlogged, h)
	}
	h.open.through = position
	d.history.recordApplied(position)
}

// closeSpanIfDue reports whether it has logged the open spans, which then need a write. With isAwaited, their age does not matter.
func (d *directory) closeSpanIfDue(isWriteDue, isAwaited bool) bool {
	if len(d.unlogged) == 0 {
		return false
	}
	isLarge := slices.ContainsFunc(d.unlogged, func(h *chain) bool { return len(h.open.runs) >= targetSpanBytes })
	if age := d.env.Now() - d.openedAt; !isAwaited && age < maxSpanAge && (!isWriteDue || age < maxSpanAge/2 && !isLarge) {
		return false
	}
	d.closeSpans()
	return true
}

func (d *directory) closeSpans() {
	if len(d.unlogged) == 0 {
		return
	}
	// The other spans may refer to blocks that have left the prepared table.
	d.unlogged[len(d.unlogged)-1].open.firstBlockAddress = d.prepared.getFirstAddress()
	for _, h := range d.unlogged {
		d.logSpan(h)
	}
	d.unlogged = d.unlogged[:0]
}

// logSpan ends the open span of h.
func (d *directory) logSpan(h *chain) {
	h.open.history, h.open.nonce = d.history.point, d.lineage.nonce
	h.open.durableEnd, h.open.lastTombstone = max(h.open.durableEnd, d.log.GetDurableEnd()), d.erasures.lastTombstone
	extent := d.appendEntry(kindSpan, protocol.Encode(nil, &h.open))
	d.unsynced = append(d.unsynced, unsyncedSpan{h.open.partitions, h.open.through, extent.getEnd()})
	d.lineage.addMark(logMark{d.lineage.nonce, extent.getEnd()})
	d.addSpan(h, directoryEntry{h.open.through, extent, cmp.Or(h.open.firstRunAddress, extent.address)})
	// A page covers about one segment, which bounds what its loss hides. A replay may have left the spans of many.
	for len(h.spans) > 0 {
		candidates := h.spans[:min(len(h.spans), d.config.PageSpanCount)]
		count := 1 + sort.Search(len(candidates), func(index int) bool {
			return index+1 == d.config.PageSpanCount || candidates[index].extent.address >= candidates[0].extent.address+uint64(d.config.SegmentBytes)
		})
		if count > len(candidates) {
			break
		}
		page := h.spans[:count]
		h.pages, h.spans = append(h.pages, page.describePage(d.appendEntry(kindDirectoryPage, protocol.Encode(nil, &page)))), h.spans[count:]
	}
}

// supersedeRange precedes the opening of a chain that counts instead of the present ones for positions.
func (d *directory) supersedeRange(positions positionRange) {
	for _, next := range d.listSections(positions.partitions, positions.after, positions.through) {
		d.garbageFrom = min(d.garbageFrom, cmp.Or(next.open.firstRunAddress, maxAddress))
		for _, entry := range slices.Concat(next.pages.selectRange(next.after, next.through), next.spans.selectRange(next.after, next.through)) {
			d.garbageFrom = min(d.garbageFrom, entry.firstAddress)
		}
	}
}

// addSpan continues h with the logged span at entry.
func (d *directory) addSpan(h *chain, entry directoryEntry) {
	h.spans = append(h.spans, entry)
	h.open = span{partitions: h.open.partitions, after: entry.through, through: entry.through, runs: make([]byte, 0, len(h.open.runs)*5/4)}
	d.recordLoggedPosition(h.open.partitions, entry.through)
}

func (d *directory) recordLoggedPosition(partitions protocol.PartitionSet, position uint64) {
	for id := range iteratePartitions(partitions) {
		d.partitions[id].logged = max(d.partitions[id].logged, position)
	}
}

func (d *directory) updateDurablePositions() {
	for ; len(d.unsynced) > 0 && d.unsynced[0].logEnd <= d.log.GetDurableEnd(); d.unsynced = d.unsynced[1:] {
		d.lineage.durable.Store(&logMark{d.lineage.nonce, d.unsynced[0].logEnd})
		for id := range iteratePartitions(d.unsynced[0].partitions) {
			d.partitions[id].durable = max(d.partitions[id].durable, d.unsynced[0].through)
		}
	}
}

// getDurablePosition returns the position through which a restart would find all of partitions complete.
func (d *directory) getDurablePosition(partitions protocol.PartitionSet) uint64 {
	d.updateDurablePositions()
	position := uint64(maxPosition)
	for id := range iteratePartitions(partitions) {
		position = min(position, d.partitions[id].durable)
	}
	return position
}
