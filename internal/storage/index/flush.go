package index

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// prefetchCount is the number of terms or postings whose cache misses overlap in a flush.
const prefetchCount = 64

// PlanFlush returns a job that writes a memtable as a run, or nil if a flush
// is pending or none is due. With force, any unflushed record makes one due.
// The caller runs the job only once the log bytes of every record applied so
// far are durable, since the run refers to them. The job calls throttle, unless
// it is nil, after each write.
func (x *Index) PlanFlush(force bool, throttle func()) *Job {
	if x.flushing {
		return nil
	}
	if x.frozen == nil {
		if size := x.active.getSize(); size == 0 || (size < x.flushBytes && !force) {
			return nil
		}
		x.active.linkEntries()
		x.frozen, x.active = x.active, newMemtable(x.active.through)
		x.flushBytes = x.config.MemtableBytes
	}
	frozen, prefixes := x.frozen, x.prefixSums.queue
	var increments []postingSum
	plan := runPlan{positionRange: frozen.positionRange, logEnd: frozen.logEnd, writeRows: func(writer *runWriter) error {
		writer.output.throttle, increments = throttle, frozen.computeIncrements(prefixes)
		return frozen.writeRows(writer)
	}}
	return x.newWriteJob(&x.flushing, plan, nil, func(output *run) {
		output.volume, output.isMeasured = frozen.volume, true
		x.runs, x.frozen = append(x.runs, output), nil
		advancePrefixSums(prefixes, increments, frozen.positionRange)
		// The arrays of a memtable that one record has overfilled would stay allocated.
		if frozen.getSize() < 2*x.config.MemtableBytes {
			freeMemtables.returnObject(frozen)
		}
	})
}

func (m *memtable) writeRows(writer *runWriter) error {
	writer.keys.resetFilter(len(m.keys) * filterLineWords)
	getKey := func(index uint32) row { return m.keys[index].getRow() }
	for _, entry := range writer.sorter.sortRows(len(m.keys), func(index int) uint64 { return m.keys[index].key.High }, getKey) {
		key := getKey(uint32(entry))
		writer.keys.addEntry(&key, 0)
	}
	writer.terms.resetFilter(m.countTermFilterBits())
	getTerm := func(index uint32) row { return newTerm(m.terms[index].tag, m.terms[index].eventType) }
	sorted := writer.sorter.sortRows(len(m.terms), func(index int) uint64 { return m.terms[index].tag.High }, getTerm)
	for _, tag := range []protocol.Fingerprint{recordsTag, homeTag} {
		if list, _ := m.findUntypedList(tag); list.start < list.end {
			m.writeTerm(writer, &termName{tag: tag}, list)
		}
	}
	for batch := range slices.Chunk(sorted, prefetchCount) {
		m.prefetchTerms(batch)
		for _, entry := range batch {
			term := &m.terms[uint32(entry)]
			m.writeTerm(writer, &term.termName, term.getList())
		}
	}
	return nil
}

// countTermFilterBits includes the two untyped lists.
func (m *memtable) countTermFilterBits() int {
	bitCount := (len(m.terms) + 2) * filterLineWords
	for index := range m.terms {
		bitCount += bits.OnesCount32(m.terms[index].signature)
	}
	return bitCount
}

// prefetchTerms loads the first posting of each sorted term, and its record.
// Each term needs four dependent loads, but those of different terms overlap.
func (m *memtable) prefetchTerms(sorted []uint64) {
	var loaded uint64
	for _, entry := range sorted {
		loaded += m.records[m.postings[m.references[m.terms[uint32(entry)].start]].recordIndex].Position
	}
	keepLoaded(loaded)
}

func (m *memtable) prefetchPostings(references []uint32) {
	var loaded uint64
	for _, reference := range references {
		loaded += m.records[m.postings[reference].recordIndex].Position
	}
	keepLoaded(loaded)
}

func (m *memtable) writeTerm(writer *runWriter, name *termName, list postingList) {
	term := writer.startTerm(name.tag, name.eventType)
	for number := list.start; number < list.end; number++ {
		if offset := number - list.start; offset%prefetchCount == 1 && number < homeNumberBase {
			m.prefetchPostings(m.references[number:min(number+prefetchCount, list.end)])
		}
		posting := writer.postings.addRow()
		m.readPosting(number, posting)
		term.countPosting(posting)
	}
	writer.terms.addEntry(&term.row, term.signature)
}

// rowSorter holds the buffers of sortRows.
type rowSorter struct {
	entries, sorted []uint64
	bounds          []uint32
}

// sortRows returns an entry for each of rowCount terms or keys, in sorted order.
// An entry is the upper half of the row's column 0 above its index. Column 0 is
// a keyed hash, so one counting pass leaves about one row per bucket and the
// sort takes linear time. The result is valid until the next call.
func (s *rowSorter) sortRows(rowCount int, getHash func(index int) uint64, getRow func(index uint32) row) []uint64 {
	entries, sorted := slices.Grow(s.entries[:0], rowCount)[:rowCount], slices.Grow(s.sorted[:0], rowCount)[:rowCount]
	bounds := append(s.bounds[:0], make([]uint32, rowCount+1)...)
	*s = rowSorter{entries: entries, sorted: sorted, bounds: bounds}
	getBucket := func(entry uint64) uint64 { return entry >> 32 * uint64(rowCount) >> 32 }
	for index := range entries {
		entries[index] = getHash(index)>>32<<32 | uint64(index)
		bounds[getBucket(entries[index])]++
	}
	for bucket := range rowCount {
		bounds[bucket+1] += bounds[bucket]
	}
	// Filling a bucket moves its bound from its end to its start.
	for _, entry := range entries {
		bound := &bounds[getBucket(entry)]
		*bound--
		sorted[*bound] = entry
	}
	compareEntries := func(left, right uint64) int {
		if left>>32 != right>>32 {
			return cmp.Compare(left, right)
		}
		leftRow, rightRow := getRow(uint32(left)), getRow(uint32(right))
		return compareRows(&leftRow, &rightRow)
	}
	for bucket := range rowCount {
		if members := sorted[bounds[bucket]:bounds[bucket+1]]; len(members) > 1 {
			slices.SortFunc(members, compareEntries)
		}
	}
	return sorted
}
