package replica

import (
	"cmp"
	"iter"
	"math"
	"runtime"
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// pageRecordCount is the number of consecutive sequences in one page.
const pageRecordCount = 32

// preparedRecord is a slot of the prepared table.
type preparedRecord struct {
	// location is missing in an empty slot.
	location
	// isCommitted is set once a partition refers to the record.
	isCommitted bool
	preparedAt  time.Duration
}

// markCommitted keeps the record's bytes in the log after its fence, and returns their location.
func (p *preparedRecord) markCommitted() location {
	p.isCommitted = true
	return p.location
}

type preparedPage struct {
	number uint64
	// layers[0] holds the first record of each attempt. layers[1] is nil until the
	// node has both the split record and the key entry of an attempt.
	layers [2]*[pageRecordCount]preparedRecord
}

// listRecords yields the records of the first slotCount attempts, with their slot numbers.
func (p *preparedPage) listRecords(slotCount uint64) iter.Seq2[uint64, *preparedRecord] {
	return func(yield func(uint64, *preparedRecord) bool) {
		for slot := range slotCount {
			for _, layer := range p.layers {
				if layer != nil && !layer[slot].isMissing() && !yield(slot, &layer[slot]) {
					return
				}
			}
		}
	}
}

// preparedLease holds the records of one lease in pages sorted by number.
type preparedLease struct {
	id    protocol.LeaseID
	pages []preparedPage
}

func (l *preparedLease) findPage(number uint64) (index int, found bool) {
	// Pages are consecutive unless the node stores a small share of the lease's records.
	if last := len(l.pages) - 1; last >= 0 {
		if distance := l.pages[last].number - number; distance <= uint64(last) && l.pages[last-int(distance)].number == number {
			return last - int(distance), true
		}
	}
	return slices.BinarySearchFunc(l.pages, number, func(page preparedPage, number uint64) int { return cmp.Compare(page.number, number) })
}

// preparedTable locates the records whose attempts are not fenced yet.
type preparedTable struct {
	// leases is sorted by ID.
	leases    []preparedLease
	pageCount int
	// fences is the newest lease table that was applied.
	fences protocol.Fences
}

func (t *preparedTable) findLease(id protocol.LeaseID) (index int, found bool) {
	index = sort.Search(len(t.leases), func(index int) bool { return t.leases[index].id >= id })
	return index, index < len(t.leases) && t.leases[index].id == id
}

// findLayers returns those of the page of attempt. Both are nil if there is none.
func (t *preparedTable) findLayers(attempt protocol.AttemptID) (layers [2]*[pageRecordCount]preparedRecord) {
	if index, found := t.findLease(attempt.Lease); found {
		lease := &t.leases[index]
		if index, found = lease.findPage(attempt.Sequence / pageRecordCount); found {
			return lease.pages[index].layers
		}
	}
	return layers
}

// prefetchRecords overlaps the cache misses of findRecord for up to prefetchCount commits.
func (t *preparedTable) prefetchRecords(commits []protocol.Commit) {
	records := make([]*preparedRecord, 0, prefetchCount)
	for _, commit := range commits[:min(len(commits), prefetchCount)] {
		if layer := t.findLayers(commit.Attempt)[0]; layer != nil {
			records = append(records, &layer[commit.Attempt.Sequence%pageRecordCount])
		}
	}
	var loaded uint64
	for _, record := range records {
		loaded += record.address + uint64(record.preparedAt)
	}
	runtime.KeepAlive(loaded)
}

// findRecord returns the record that partition stores of attempt, or nil.
func (t *preparedTable) findRecord(attempt protocol.AttemptID, partition protocol.PartitionID) *preparedRecord {
	for _, layer := range t.findLayers(attempt) {
		if slot := attempt.Sequence % pageRecordCount; layer != nil && layer[slot].servesPartition(partition) {
			return &layer[slot]
		}
	}
	return nil
}

// reserveSlot returns the slot for the record of attempt with kind, which may be empty.
func (t *preparedTable) reserveSlot(attempt protocol.AttemptID, kind protocol.RecordKind) *preparedRecord {
	index, found := t.findLease(attempt.Lease)
	if !found {
		t.leases = slices.Insert(t.leases, index, preparedLease{id: attempt.Lease})
	}
	lease, number := &t.leases[index], attempt.Sequence/pageRecordCount
	if index, found = lease.findPage(number); !found {
		lease.pages = slices.Insert(lease.pages, index, preparedPage{number: number})
		t.pageCount++
	}
	layers, slot := &lease.pages[index].layers, attempt.Sequence%pageRecordCount
	layer := &layers[0]
	if *layer != nil && !(*layer)[slot].isMissing() && (*layer)[slot].scope.Kind != kind {
		layer = &layers[1]
	}
	if *layer == nil {
		*layer = new([pageRecordCount]preparedRecord)
	}
	return &(*layer)[slot]
}

func (p *preparedRecord) setLocation(stored location, now time.Duration) {
	p.location, p.preparedAt = stored, now
}

// getWatermark returns the sequence below which the attempts of lease are fenced.
func (t *preparedTable) getWatermark(lease protocol.LeaseID) uint64 {
	index, found := slices.BinarySearchFunc(t.fences.Leases, lease, func(fence protocol.LeaseFence, lease protocol.LeaseID) int {
		return cmp.Compare(fence.Lease, lease)
	})
	switch {
	case found:
		return t.fences.Leases[index].Watermark
	case uint64(lease) <= t.fences.Index:
		return math.MaxUint64
	default:
		return 0
	}
}

// removeFenced adopts fences, and removes each fenced record after passing it to visit.
func (t *preparedTable) removeFenced(fences *protocol.Fences, visit func(*preparedRecord)) {
	t.fences = *fences
	for index := range t.leases {
		lease := &t.leases[index]
		watermark, emptyCount := t.getWatermark(lease.id), 0
		for _, page := range lease.pages {
			first := page.number * pageRecordCount
			if first >= watermark {
				break
			}
			fencedCount := min(watermark-first, pageRecordCount)
			for _, record := range page.listRecords(fencedCount) {
				visit(record)
				*record = preparedRecord{}
			}
			emptyCount += int(fencedCount / pageRecordCount)
		}
		lease.pages = slices.Delete(lease.pages, 0, emptyCount)
		t.pageCount -= emptyCount
	}
	t.leases = slices.DeleteFunc(t.leases, func(lease preparedLease) bool { return len(lease.pages) == 0 })
}

// listRecords yields all records in the order of their attempts.
func (t *preparedTable) listRecords() iter.Seq2[protocol.AttemptID, *preparedRecord] {
	return func(yield func(protocol.AttemptID, *preparedRecord) bool) {
		for _, lease := range t.leases {
			for _, page := range lease.pages {
				for slot, record := range page.listRecords(pageRecordCount) {
					if !yield(protocol.AttemptID{Lease: lease.id, Sequence: page.number*pageRecordCount + slot}, record) {
						return
					}
				}
			}
		}
	}
}

// countSlots approximates the table's size from below. It omits one page per
// lease, since the last page of an idle lease stays allocated though empty.
func (t *preparedTable) countSlots() int { return (t.pageCount - len(t.leases)) * pageRecordCount }
