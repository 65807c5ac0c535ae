package index

import (
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// maxMergeFactor bounds the inputs of a delayed merge, as a multiple of MergeFanIn.
const maxMergeFactor = 8

var errMergeCanceled = errors.New("merge was canceled because the index is closed")

// PlanRelease returns a job that closes the inputs of the previous merge, which frees
// their disk space. It returns nil if there are none, or if a merge or scrub is pending.
func (x *Index) PlanRelease() *Job {
	retired := x.retired
	if x.maintaining || len(retired) == 0 {
		return nil
	}
	// Releasing a removed file frees all its pages, which would stall the owner.
	return newJob(&x.maintaining, func() error { releaseRuns(retired); return nil }, func() { x.retired = nil })
}

// PlanMerge returns a job that merges consecutive runs of one level, or that
// releases the inputs of the previous merge. It returns nil if neither is due,
// or if a merge or scrub is pending. The merge calls throttle, unless it is nil, after each write.
func (x *Index) PlanMerge(throttle func()) *Job {
	if x.maintaining || x.mergeChecked {
		return nil
	}
	if release := x.PlanRelease(); release != nil {
		return release
	}
	start, end := x.selectMergeInputs()
	if start == end {
		x.mergeChecked = true
		return nil
	}
	inputs := slices.Clone(x.runs[start:end])
	plan := runPlan{
		positionRange: positionRange{after: inputs[0].after, through: inputs[len(inputs)-1].through},
		level:         inputs[0].footer.Level + 1,
		logEnd:        getLogEnd(inputs),
		writeRows: func(writer *runWriter) error {
			writer.output.throttle = throttle
			return catchDamage((&merger{inputs: inputs, writer: writer, canceled: &x.closed}).mergeTables)
		},
	}
	// Flushes only append to runs, so start and end stay valid.
	return x.newWriteJob(&x.maintaining, plan, inputs, func(output *run) {
		output.volume, output.isMeasured = sumRecordVolumes(inputs)
		x.runs, x.retired = slices.Replace(x.runs, start, end, output), inputs
	})
}

// getFanIn differs between consecutive partitions, and between every eighth one, as a node of a large cluster hosts them.
func (x *Index) getFanIn() int {
	stagger := x.config.getStagger()
	return x.config.MergeFanIn + (stagger+stagger/DefaultMergeFanIn)%x.config.MergeFanIn
}

// GetMergeUrgency is 0 while merges keep up, and grows by 1 with each MergeFanIn unmerged runs beyond those that start a merge.
func (x *Index) GetMergeUrgency() int {
	mergedCount := sort.Search(len(x.runs), func(index int) bool { return x.runs[index].footer.Level == 0 })
	return max(len(x.runs)-mergedCount-x.getFanIn(), 0) / x.config.MergeFanIn
}

// selectMergeInputs returns the oldest range of runs that is due for a merge,
// or an empty range. A merge that failed after its rename leaves a valid run
// on disk. Choosing the oldest range makes the next merge contain that run, so
// two runs never overlap in part.
func (x *Index) selectMergeInputs() (start, end int) {
	fanIn := x.getFanIn()
	for ; start+fanIn <= len(x.runs); start++ {
		group := x.runs[start:]
		if other := slices.IndexFunc(group, func(r *run) bool { return r.footer.Level != group[0].footer.Level }); other >= 0 {
			group = group[:other]
		}
		if count := countRunsWithin(group, x.config.MaxRunBytes); len(group) >= fanIn && count >= 2 {
			return start, start + min(count, maxMergeFactor*x.config.MergeFanIn)
		}
	}
	return 0, 0
}

// countRunsWithin returns the length of the longest prefix of runs that fits in maxBytes.
func countRunsWithin(runs []*run, maxBytes int) int {
	for count, r := range runs {
		if maxBytes -= r.size; maxBytes < 0 {
			return count
		}
	}
	return len(runs)
}

// merger writes the union of consecutive runs. It must run under catchDamage.
type merger struct {
	inputs   []*run
	writer   *runWriter
	canceled *atomic.Bool
}

func (m *merger) mergeTables() error {
	keyCount, termBitCount := 0, 0
	for _, input := range m.inputs {
		keyCount, termBitCount = keyCount+input.keys.getRowCount(), termBitCount+input.countTermFilterBits()
	}
	m.writer.keys.resetFilter(keyCount * filterLineWords)
	m.writer.terms.resetFilter(termBitCount)
	for keys := newMergingScanner(m.inputs, keyTable); keys.current != nil && m.getError() == nil; keys.advanceRow() {
		m.writer.keys.addEntry(keys.current, 0)
	}
	m.mergeTerms()
	return m.getError()
}

// getError returns a reason to stop early. Once set, it stays set.
func (m *merger) getError() error {
	if m.canceled.Load() {
		return errMergeCanceled
	}
	return m.writer.output.err
}

// mergeTerms concatenates the lists of equal terms. The inputs cover
// increasing position ranges, so postings are never compared.
func (m *merger) mergeTerms() {
	postings := newTableScanners(m.inputs, postingTable)
	for terms := newMergingScanner(m.inputs, termTable); terms.current != nil && m.getError() == nil; {
		merged := m.writer.startTerm(terms.current.getFingerprint(), terms.current.getType())
		var quantity protocol.Total
		for ; terms.current != nil && compareRows(terms.current, &merged.row) == 0; terms.advanceRow() {
			quantity = m.copyPostings(&merged, postings[terms.getInput()], terms.current[termCount], quantity)
		}
		m.writer.terms.addEntry(&merged.row, merged.signature)
	}
}

// copyPostings adds the next count postings of source to term, with base added to
// their running quantities, and returns the last running quantity.
func (m *merger) copyPostings(term *termBuilder, source *tableScanner, count uint64, base protocol.Total) protocol.Total {
	last := base
	for range count {
		posting := m.writer.postings.addRow()
		*posting = *source.readRow()
		posting.addQuantity(base)
		last = posting.getQuantity()
		term.countPosting(posting)
	}
	return last
}
