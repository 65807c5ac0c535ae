package blockstore

import (
	"errors"
	"slices"

	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// maxUnfinishedBytes bounds the blocks that a reader keeps for their later runs. It exceeds a piece of a copy.
const maxUnfinishedBytes = 4 << 20

var errLargeBlock = errors.New("a block exceeds rangeReader.maxBlockBytes")

// rangeReader visits the applied appends of a range of positions. It may run on any goroutine.
type rangeReader struct {
	directoryState
	log            *recordlog.Reader
	after, through uint64
	isBackward     bool
	// skipsRun, if set, spares the blocks of some runs their read.
	skipsRun func(*run) bool
	// maxBlockBytes, unless 0, fails the read with errLargeBlock before it loads a larger block.
	maxBlockBytes uint32
	// needsOnlyColumns accepts a block whose chunks are damaged.
	needsOnlyColumns bool
	// ordinaryType is the fingerprint of dcb.ErasureType, which no tombstone has. A reply marks the events with it.
	ordinaryType format.Fingerprint

	// failedAfter is the position that precedes the span or the run at which a forward read has failed.
	failedAfter uint64

	// block is the latest one. unfinished has earlier ones of which further runs are likely:
	// a copy builds a large block for each lease, and their runs alternate.
	block           *loadedBlock
	isUnfinished    bool
	unfinished      map[logExtent]*loadedBlock
	unfinishedBytes int

	// These are only kept for their memory, the last two by a memberRead.
	runs    []run
	rows    []committedRow
	slotted []slottedEvent
	matches []entryindex.Match
}

// loadedBlock is a block from the log with its columns.
type loadedBlock struct {
	format.Columns
	encoded         format.Block
	extent          logExtent
	visitedRowCount int
}

// runVisitor gets rows in the direction of the read. Some may lie outside the range. It returns false to end the read.
type runVisitor func(block *loadedBlock, timestamp int64, rows []committedRow) bool

// visitRuns calls visit for each run in the range.
func (r *rangeReader) visitRuns(visit runVisitor) error {
	return r.visitListedRuns(func(listed *run) (bool, error) {
		if r.skipsRun != nil && r.skipsRun(listed) {
			return true, nil
		}
		block, err := r.resolveRun(listed)
		if r.isBackward {
			slices.Reverse(r.rows)
		}
		return err == nil && visit(block, listed.timestamp, r.rows), err
	})
}

// visitListedRuns is visitRuns without the blocks.
func (r *rangeReader) visitListedRuns(visit func(*run) (shouldContinue bool, _ error)) error {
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

func (r *rangeReader) visitSpan(visited *span, visit func(*run) (bool, error)) (shouldContinue bool, err error) {
	if r.runs, err = visited.listRuns(r.runs[:0], r.after, r.through); err != nil {
		r.failedAfter = visited.after
		return false, err
	}
	for index := range r.runs {
		if r.isBackward {
			index = len(r.runs) - 1 - index
		}
		if next := &r.runs[index]; next.getFirstPosition() <= r.through {
			if shouldContinue, err := visit(next); !shouldContinue {
				return false, err
			}
		}
	}
	return true, nil
}

// resolveRun returns the block of listed, and puts its rows into r.rows.
func (r *rangeReader) resolveRun(listed *run) (*loadedBlock, error) {
	if r.maxBlockBytes != 0 && listed.block.length > r.maxBlockBytes {
		return nil, errLargeBlock
	}
	err := r.loadBlock(listed.block)
	if err == nil {
		r.rows, err = listed.resolveRows(r.rows, &r.block.Columns, r.open.partitions, r.after, r.through)
	}
	if err != nil {
		r.failedAfter = max(listed.getFirstPosition(), 1) - 1
	} else if len(r.rows) > 0 {
		// Some rows never commit, and others out of order.
		isAtEnd := r.isBackward && r.rows[0].index == 0 || !r.isBackward && r.rows[len(r.rows)-1].index == len(r.block.Rows)-1
		r.block.visitedRowCount += len(r.rows)
		r.isUnfinished = !isAtEnd || 2*r.block.visitedRowCount <= len(r.block.Rows)
	}
	return r.block, err
}

// switchBlock makes r.block the one at extent if that is unfinished, and otherwise one that may be overwritten.
func (r *rangeReader) switchBlock(extent logExtent) {
	if r.isUnfinished {
		if r.unfinished == nil || r.unfinishedBytes > maxUnfinishedBytes {
			r.unfinished, r.unfinishedBytes = map[logExtent]*loadedBlock{}, 0
		}
		r.unfinished[r.block.extent], r.unfinishedBytes, r.block, r.isUnfinished = r.block, r.unfinishedBytes+len(r.block.encoded), nil, false
	}
	if found := r.unfinished[extent]; found != nil {
		delete(r.unfinished, extent)
		r.block, r.unfinishedBytes = found, r.unfinishedBytes-len(found.encoded)
	} else if r.block == nil {
		r.block = new(loadedBlock)
	}
}

func (r *rangeReader) loadBlock(extent logExtent) (err error) {
	if r.block == nil || r.block.extent != extent {
		r.switchBlock(extent)
	}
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
	if r.block.extent, r.block.visitedRowCount = extent, 0; err != nil {
		r.block.extent = logExtent{}
	}
	return err
}
