package blockstore

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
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
func (p *directoryPage) Code(c *protocol.Codec) { protocol.CodeSlice(c, p, (*directoryEntry).Code) }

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

// rangeReader visits the applied appends of a range of positions. It may run on any goroutine.
type rangeReader struct {
	directoryState
	log            *recordlog.Reader
	after, through uint64
	isBackward     bool
	// skipsRun, if set, spares the blocks of some runs their read.
	skipsRun func(*run) bool
	// needsOnlyColumns accepts a block whose chunks are damaged.
	needsOnlyColumns bool

	// failedAfter is the position that precedes the span or the run at which a forward read has failed.
	failedAfter uint64

	// groupCache, if set, supplies the blocks, with the slots for tagPrefix.
	groupCache *groupCache
	tagPrefix  string
	writer     format.ChunkWriter

	block loadedBlock
	runs  []run
	rows  []committedRow
}

// loadedBlock is a block from the log with its columns.
type loadedBlock struct {
	format.Columns
	encoded format.Block
	extent  logExtent
	// slottedItems is parallel to Events in a block of a groupCache.
	slottedItems []slottedItem
}

// runVisitor gets rows in the direction of the read. Some may lie outside the range. It returns false to end the read.
type runVisitor func(block *loadedBlock, timestamp int64, rows []committedRow) bool

// visitRuns calls visit for each run in the range.
func (r *rangeReader) visitRuns(visit runVisitor) error {
	visitSpan := func(entry directoryEntry) (bool, error) {
		var loaded span
		if err := entry.readSpan(r.log, &loaded); err != nil {
			return false, err
		}
		r.failedAfter = loaded.through
		return r.visitSpan(&loaded, visit)
	}
	visitPage := func(entry directoryEntry) (bool, error) {
		var loaded directoryPage
		if err := entry.extent.decodePayload(r.log, &loaded); err != nil {
			return false, err
		}
		return visitInOrder(loaded.selectRange(r.after, r.through), r.isBackward, visitSpan)
	}
	_, err := visitInOrder([]func() (bool, error){
		func() (bool, error) {
			return visitInOrder(r.pages.selectRange(r.after, r.through), r.isBackward, visitPage)
		},
		func() (bool, error) {
			if last := len(r.pages) - 1; last >= 0 && r.pages[last].through >= r.through {
				return true, nil
			}
			return visitInOrder(r.spans.selectRange(r.after, r.through), r.isBackward, visitSpan)
		},
		func() (bool, error) { return r.visitSpan(&r.open, visit) },
	}, r.isBackward, func(visitPart func() (bool, error)) (bool, error) { return visitPart() })
	return err
}

// visitInOrder ends at the first element for which visit returns false, as it does with an error.
func visitInOrder[Element any](elements []Element, isBackward bool, visit func(Element) (bool, error)) (bool, error) {
	for index := range elements {
		if isBackward {
			index = len(elements) - 1 - index
		}
		if shouldContinue, err := visit(elements[index]); !shouldContinue {
			return false, err
		}
	}
	return true, nil
}

func (r *rangeReader) visitSpan(visited *span, visit runVisitor) (shouldContinue bool, err error) {
	if r.runs, err = visited.listRuns(r.runs[:0], r.after, r.through); err != nil {
		r.failedAfter = visited.after
		return false, err
	}
	return visitInOrder(r.runs, r.isBackward, func(next run) (bool, error) {
		if next.getFirstPosition() > r.through || r.skipsRun != nil && r.skipsRun(&next) {
			return true, nil
		}
		block, err := r.findBlock(next.block)
		if err == nil {
			r.rows, err = next.resolveRows(r.rows, &block.Columns, r.open.partitions, r.after, r.through)
		}
		if err != nil {
			r.failedAfter = max(next.getFirstPosition(), 1) - 1
		} else if r.isBackward {
			slices.Reverse(r.rows)
		}
		return err == nil && visit(block, next.timestamp, r.rows), err
	})
}

func (r *rangeReader) findBlock(extent logExtent) (*loadedBlock, error) {
	if r.groupCache != nil {
		return r.loadGroupBlock(extent)
	}
	return &r.block, r.loadBlock(extent)
}

func (r *rangeReader) loadBlock(extent logExtent) (err error) {
	if r.block.extent == extent {
		return nil
	}
	if r.block.encoded, err = extent.readPayload(r.log); err == nil {
		err = extent.wrapError(r.block.encoded.Decode(&r.block.Columns))
	} else if r.needsOnlyColumns && isLogDamage(err) {
		// The run confirms the identity of the columns.
		if r.block.encoded = extent.readUnverified(r.log); r.block.encoded.Decode(&r.block.Columns) == nil {
			err = nil
		}
	}
	if r.block.extent = extent; err != nil {
		r.block.extent = logExtent{}
	}
	return err
}
