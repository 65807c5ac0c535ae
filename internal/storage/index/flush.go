package index

import (
	"math/bits"
	"slices"
)

// PlanFlush returns a job that writes a memtable as a run, or nil if a flush
// is pending or none is due. With force, any unflushed record makes one due.
// The caller runs the job only once the log bytes of every record applied so
// far are durable, since the run refers to them.
func (x *Index) PlanFlush(force bool) *Job {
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
	frozen := x.frozen
	plan := runPlan{
		positionRange: frozen.positionRange, writeRows: frozen.writeRows,
		maxKeyCount: len(frozen.keys), maxTermCount: len(frozen.terms),
	}
	return x.newWriteJob(&x.flushing, plan, nil, func(output *run) {
		x.runs, x.frozen = append(x.runs, output), nil
		memtablePool.Put(frozen)
	})
}

func (m *memtable) writeRows(writer *runWriter) error {
	// The postings are read in random order below. A sequential pass, which the
	// processor prefetches, first brings them into its cache.
	var loaded uint64
	for index := range m.postings {
		loaded += m.postings[index][0]
	}
	keepLoaded(loaded)
	for _, index := range sortRows(len(m.keys), func(index uint32) *row { return &m.keys[index] }) {
		writer.keys.addRow(&m.keys[index])
	}
	for _, index := range sortRows(len(m.terms), func(index uint32) *row { return &m.terms[index].row }) {
		term := m.terms[index].row
		list := term.getList()
		term[termStart] = writer.postings.rowCount
		writer.terms.addRow(&term)
		for _, reference := range m.references[list.start:list.end] {
			writer.postings.addRow(&m.postings[reference])
		}
	}
	return nil
}

// sortRows returns the indexes of rowCount terms or keys in sorted order.
// Column 0 is a keyed hash, so one counting pass leaves about one row per
// bucket and the sort takes linear time.
func sortRows(rowCount int, getRow func(index uint32) *row) []uint32 {
	getBucket := func(index uint32) uint64 {
		bucket, _ := bits.Mul64(getRow(index)[0], uint64(rowCount))
		return bucket
	}
	order, bounds := make([]uint32, rowCount), make([]uint32, rowCount+1)
	for index := range uint32(rowCount) {
		bounds[getBucket(index)]++
	}
	for bucket := range rowCount {
		bounds[bucket+1] += bounds[bucket]
	}
	// Filling a bucket moves its bound from its end to its start.
	for index := range uint32(rowCount) {
		bucket := getBucket(index)
		bounds[bucket]--
		order[bounds[bucket]] = index
	}
	for bucket := range rowCount {
		if members := order[bounds[bucket]:bounds[bucket+1]]; len(members) > 1 {
			slices.SortFunc(members, func(left, right uint32) int { return compareRows(getRow(left), getRow(right)) })
		}
	}
	return order
}
