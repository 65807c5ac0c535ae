package blockstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// The directory alone says what the log must hold. The scrub, the repair and the reclaimer all
// start from its references into a range of addresses: one that fails is damage, and an entry without one is garbage.

// reference is a page, a span, or the block of one run.
type reference struct {
	extent logExtent
	// positionRange is what the page or the span contributes to the directory.
	positionRange
	// run is nil for a page or a span. Its block must cover chainPartitions.
	run             *run
	chainPartitions protocol.PartitionSet
	// hidden is set for a page. It holds the spans that are unreachable without it.
	hidden recordlog.AddressRange
	// err is set if a read has failed.
	err error
}

// referenceList holds the pages and spans that may lead into addresses, which it has read, and the runs whose blocks lie there.
type referenceList struct {
	addresses     recordlog.AddressRange
	entries, runs []reference
}

// listReferences may run on any goroutine. The runs are in order of address.
func listReferences(log *recordlog.Reader, sections []section, addresses recordlog.AddressRange) *referenceList {
	list := &referenceList{addresses: addresses}
	for _, next := range sections {
		after := next.after
		list.addEntries(log, &next, next.pages, after, true)
		if last := len(next.pages) - 1; last >= 0 {
			after = max(after, next.pages[last].through)
		}
		list.addEntries(log, &next, next.spans, after, false)
		// Memory holds this span, so it is well formed.
		_ = list.addRuns(&next, &next.open, positionRange{next.partitions, max(next.after, next.open.after), next.through})
	}
	slices.SortStableFunc(list.runs, func(a, b reference) int { return cmp.Compare(a.extent.address, b.extent.address) })
	return list
}

// addEntries takes the pages or the spans that follow the position after.
func (l *referenceList) addEntries(log *recordlog.Reader, source *section, entries directoryPage, after uint64, arePages bool) {
	for _, entry := range entries {
		found := reference{extent: entry.extent, positionRange: positionRange{source.partitions, after, min(entry.through, source.through)}}
		reachable := recordlog.AddressRange{Start: entry.firstAddress, End: entry.extent.getEnd()}
		if after = max(after, entry.through); found.after >= found.through || !reachable.Overlaps(l.addresses) {
			continue
		}
		if arePages {
			var page directoryPage
			if found.hidden, found.err = reachable, entry.extent.decodePayload(log, &page); found.err == nil {
				l.addEntries(log, source, page, found.after, false)
			}
		} else {
			var loaded span
			if found.err = entry.readSpan(log, &loaded); found.err == nil {
				found.err = entry.extent.wrapError(l.addRuns(source, &loaded, found.positionRange))
			}
		}
		l.entries = append(l.entries, found)
	}
}

func (l *referenceList) addRuns(source *section, listed *span, positions positionRange) error {
	runs, err := listed.listRuns(nil, positions.after, positions.through)
	for index := range runs {
		if next := &runs[index]; next.getFirstPosition() <= positions.through && next.block.getAddresses().Overlaps(l.addresses) {
			l.runs = append(l.runs, reference{extent: next.block, positionRange: positions, run: next, chainPartitions: source.open.partitions})
		}
	}
	return err
}

// findError returns that of a page or a span. The list of runs is then incomplete.
func (l *referenceList) findError() error {
	if index := slices.IndexFunc(l.entries, func(entry reference) bool { return entry.err != nil }); index >= 0 {
		return l.entries[index].err
	}
	return nil
}

// getBlockID tells a block from another one that a file of another history has at its address. No rewrite changes it.
func getBlockID(block *format.Columns) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32(((block.Lease*multiplier+block.Rows[0].Sequence)*multiplier + block.Rows[len(block.Rows)-1].Sequence) * multiplier >> 32)
}

// resolveRows overwrites rows with those of r. It fails unless block is that of r, and still has those in the positions
// (after, through] for partitions. The others may have been superseded.
func (r *run) resolveRows(rows []committedRow, block *format.Columns, partitions protocol.PartitionSet, after, through uint64) ([]committedRow, error) {
	if len(block.Rows) == 0 || len(block.Rows) != int(r.blockRowCount) || getBlockID(block) != r.blockID || !isSubset(partitions, block.Partitions) {
		return nil, r.block.wrapError(fmt.Errorf("%w: the block is not that of the run that ends at position %d", recordlog.ErrDamaged, r.lastPosition))
	}
	rows, err := r.decodeRows(rows, len(block.Rows))
	if err == nil && slices.ContainsFunc(rows, func(row committedRow) bool {
		stored := &block.Rows[row.index]
		return stored.IsRemoved && row.position <= through && row.position+uint64(max(1, stored.RemovedEventCount)) > after+1
	}) {
		err = fmt.Errorf("%w: a row of the run that ends at position %d was removed", recordlog.ErrDamaged, r.lastPosition)
	}
	return rows, r.block.wrapError(err)
}
