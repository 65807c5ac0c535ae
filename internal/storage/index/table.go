package index

import (
	"encoding/binary"
	"sort"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/search"
)

// A table is a sequence of rows in blocks, with one directory entry per block:
//
//	entry = first value of column 0:u64  offset:u64  length:u32  checksum:u32
const directoryEntryBytes = 24

// tableLayout locates a table in its file. It is part of the footer.
type tableLayout struct {
	RowCount        uint64
	DirectoryOffset uint64
	FilterOffset    uint64
	// FilterLineCount is 0 for the table of postings.
	FilterLineCount uint32
	// FilterBitCount sums the bits of the filter's entries, and so sizes the
	// filter of a merge. It is 0 in format version 1.
	FilterBitCount uint32
}

// tableReader reads one table. Its methods must run under catchDamage.
type tableReader struct {
	file       runFile
	rowCount   int
	directory  unitArray
	blockShift uint8
	// block caches the verified rows [blockStart, blockEnd).
	blockStart, blockEnd int
	block                block
}

func (t *tableReader) getRowCount() int { return t.rowCount }

// seekRow loads the block of row number, and returns the row's index in it.
func (t *tableReader) seekRow(number int) int {
	if number < t.blockStart || number >= t.blockEnd {
		t.loadBlock(number)
	}
	return number - t.blockStart
}

func (t *tableReader) verifyRange(start, end int) {
	if start < 0 || start >= end || end > t.rowCount {
		panic(newIndexDamage("%s: rows [%d, %d) are outside a table of %d rows", t.file.path, start, end, t.rowCount))
	}
}

func (t *tableReader) loadBlock(rowNumber int) {
	t.verifyRange(rowNumber, rowNumber+1)
	blockNumber := rowNumber >> t.blockShift
	entry := t.directory.getUnit(blockNumber)
	offset, length := int(binary.LittleEndian.Uint64(entry[8:])), int(binary.LittleEndian.Uint32(entry[16:]))
	start := blockNumber << t.blockShift
	end := min(start+1<<t.blockShift, t.getRowCount())
	// A failed read leaves the buffer overwritten, so no row may refer to it.
	t.blockEnd = 0
	if !t.block.parseHeader(t.file.readUnit(t.block.data, offset, length), end-start) {
		panic(newIndexDamage("%s: block at offset %d is malformed", t.file.path, offset))
	}
	t.blockStart, t.blockEnd = start, end
}

func (t *tableReader) getRow(number int) (result row) {
	index := t.seekRow(number)
	for column := range result {
		result[column] = t.block.getValue(index, column)
	}
	return result
}

// searchValue returns the first row in [start, end) whose column 0 is at least
// value, or end. Column 0 must be sorted in that range. The search starts at the
// given fraction of the range.
func (t *tableReader) searchValue(start, end int, value uint64, fraction float64) int {
	if start >= end {
		return end
	}
	t.verifyRange(start, end)
	// Only the blocks after the first are known to begin inside the range.
	guess := start + int(fraction*float64(end-start))
	blockNumber := search.FindNear(start>>t.blockShift+1, (end-1)>>t.blockShift+1, guess>>t.blockShift+1, func(number int) bool {
		return binary.LittleEndian.Uint64(t.directory.getUnit(number)) >= value
	}) - 1
	start, end = max(start, blockNumber<<t.blockShift), min(end, (blockNumber+1)<<t.blockShift)
	index := t.seekRow(start)
	return start + sort.Search(end-start, func(offset int) bool { return t.block.getValue(index+offset, 0) >= value })
}

// searchRow returns the first row of a table of terms or keys that is not
// below target, or the row count.
func (t *tableReader) searchRow(target *row) int {
	isAtOrAbove := func(number int) bool {
		candidate := t.getRow(number)
		return compareRows(&candidate, target) >= 0
	}
	// Rows that share column 0 are the types of one tag. They are usually few, so gallop.
	start, step := t.searchValue(0, t.getRowCount(), target[0], float64(target[0])/(1<<64)), 1
	for start+step <= t.getRowCount() && !isAtOrAbove(start+step-1) {
		start, step = start+step, 2*step
	}
	return start + sort.Search(min(step-1, t.getRowCount()-start), func(offset int) bool { return isAtOrAbove(start + offset) })
}

// getMatchingRow returns row number if it exists and has fingerprint.
func (t *tableReader) getMatchingRow(number int, fingerprint protocol.Fingerprint) (match row, found bool) {
	if number >= t.getRowCount() {
		return row{}, false
	}
	match = t.getRow(number)
	return match, match.getFingerprint() == fingerprint
}
