package blockstore

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// A chunk can grow when it loses an item against which others were compressed. Its block then cannot be rewritten at its address.

// relocateBlocks logs the rows of each span that lists one of blocks again, without what is erased, so that those become garbage.
func (f *spanFetcher) relocateBlocks(blocks []logExtent, done func(error)) {
	f.env.Probe("blockstore.block_relocated")
	sections, log := f.applier.directory.listSections(f.hosted, 0, maxPosition), f.log.NewSnapshot()
	var ranges []positionRange
	var err error
	f.env.RunInBackground(func() {
		for _, block := range blocks {
			list := listReferences(log, sections, block.getAddresses())
			for _, next := range list.runs {
				if !slices.ContainsFunc(ranges, next.overlaps) {
					ranges = append(ranges, next.positionRange)
				}
			}
			err = cmp.Or(err, list.findError())
		}
	}, func() {
		if err != nil {
			done(err)
		} else {
			f.relocateRanges(ranges, done)
		}
	})
}

func (f *spanFetcher) relocateRanges(ranges []positionRange, done func(error)) {
	ranges = slices.DeleteFunc(ranges, func(next positionRange) bool { return next.after >= next.through })
	if len(ranges) == 0 {
		done(nil)
		return
	}
	next := &ranges[0]
	if next.partitions = f.selectApplied(next.partitions, next.through); next.partitions == nil {
		f.relocateRanges(ranges[1:], done) // They have left the node meanwhile.
		return
	}
	read := f.planSpanRead(f.applier.directory, protocol.SpanRequest{After: next.after, Through: next.through, Limit: next.through, Partitions: next.partitions})
	filter, roundCount := partitionFilter{f.view.Map.Hasher, next.partitions}, f.erasures.roundCount
	var piece *protocol.SpanReply
	var err error
	f.env.RunInBackground(func() {
		if piece, err = read(); err == nil {
			err = erasureMask(nil).rebuildSpans(filter, piece)
		}
	}, func() {
		if err == nil && !f.writer.admitRelocation(countBlockBytes(piece)) {
			err = recordlog.ErrDiskFull
		}
		if err != nil {
			done(err)
			return
		}
		// A round that has started meanwhile would miss the new blocks. If a partition has left, the others need another piece.
		if roundCount == f.erasures.roundCount && f.getApplied(next.partitions) >= piece.Covered {
			f.replacePiece(next.partitions, piece)
			next.after = piece.Covered
		}
		f.relocateRanges(ranges, done)
	})
}

// selectApplied returns those of partitions that are hosted and have applied position. One that has left and returned has not.
func (f *spanFetcher) selectApplied(partitions protocol.PartitionSet, position uint64) protocol.PartitionSet {
	for _, g := range f.groups {
		if g.getApplied() < position {
			partitions = subtractSets(partitions, g.partitions)
		}
	}
	return intersectSets(partitions, f.hosted)
}
