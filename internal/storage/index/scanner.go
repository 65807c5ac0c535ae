package index

import (
	"io"
	"slices"
)

// readAheadBytes is the size of a merge's reads. A block has about 1 KiB.
const readAheadBytes = 32 << 10

// readAheadBuffer is an io.ReaderAt for ascending offsets, on one goroutine.
type readAheadBuffer struct {
	source io.ReaderAt
	// data holds the bytes of source from offset.
	data   []byte
	offset int64
}

func (b *readAheadBuffer) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < b.offset || offset+int64(len(buffer)) > b.offset+int64(len(b.data)) {
		// An error matters only if it affects buffer, and then the second read reports it.
		count, _ := b.source.ReadAt(b.data[:cap(b.data)], offset)
		if b.data, b.offset = b.data[:count], offset; count < len(buffer) {
			return b.source.ReadAt(buffer, offset)
		}
	}
	return copy(buffer, b.data[offset-b.offset:]), nil
}

// tableScanner reads a table sequentially, decoding a block at a time. Its
// methods must run under catchDamage.
type tableScanner struct {
	reader tableReader
	// input is the index of the run among the inputs of the merge.
	input int
	// rows is the decoded block, and next the index of its first unread row.
	rows []row
	next int
}

func newTableScanners(runs []*run, table int) []*tableScanner {
	scanners := make([]*tableScanner, len(runs))
	for input, r := range runs {
		scanners[input] = &tableScanner{reader: r.newReader(table), input: input, rows: make([]row, 0, 1<<r.footer.BlockShift)}
		scanners[input].reader.file.reader = &readAheadBuffer{source: r.reader, data: make([]byte, 0, min(readAheadBytes, r.size))}
	}
	return scanners
}

func (s *tableScanner) hasRow() bool {
	return s.next < len(s.rows) || s.reader.blockEnd < s.reader.getRowCount()
}

// readRow returns the next row, which the caller owns until the next call.
func (s *tableScanner) readRow() *row {
	if s.next == len(s.rows) {
		s.decodeNextBlock()
	}
	s.next++
	return &s.rows[s.next-1]
}

func (s *tableScanner) decodeNextBlock() {
	s.reader.loadBlock(s.reader.blockEnd)
	s.rows, s.next = s.rows[:s.reader.blockEnd-s.reader.blockStart], 0
	s.reader.block.decodeRows(s.rows)
}

// mergingScanner reads the terms or keys of several runs in sorted order.
// Equal rows come in the order of their runs.
type mergingScanner struct {
	// current is the smallest unread row, or nil at the end.
	current *row
	// scanners omits exhausted runs. heads holds the unread row of each, and
	// values that row's column 0. selected is the index of current in them.
	scanners []*tableScanner
	heads    []*row
	values   []uint64
	selected int
}

func newMergingScanner(runs []*run, table int) *mergingScanner {
	s := &mergingScanner{}
	for _, scanner := range newTableScanners(runs, table) {
		if scanner.hasRow() {
			head := scanner.readRow()
			s.scanners, s.heads, s.values = append(s.scanners, scanner), append(s.heads, head), append(s.values, head[0])
		}
	}
	s.selectSmallest()
	return s
}

// getInput returns the index of the run that current comes from.
func (s *mergingScanner) getInput() int { return s.scanners[s.selected].input }

func (s *mergingScanner) advanceRow() {
	if index := s.selected; s.scanners[index].hasRow() {
		head := s.scanners[index].readRow()
		s.heads[index], s.values[index] = head, head[0]
	} else {
		s.scanners = slices.Delete(s.scanners, index, index+1)
		s.heads = slices.Delete(s.heads, index, index+1)
		s.values = slices.Delete(s.values, index, index+1)
	}
	s.selectSmallest()
}

// selectSmallest scans linearly: the inputs are few, and unlike a heap the
// search for the minimum has no unpredictable branches.
func (s *mergingScanner) selectSmallest() {
	s.current = nil
	smallest := ^uint64(0)
	for _, value := range s.values {
		smallest = min(smallest, value)
	}
	for index, value := range s.values {
		if value == smallest && (s.current == nil || compareRows(s.heads[index], s.current) < 0) {
			s.current, s.selected = s.heads[index], index
		}
	}
}
