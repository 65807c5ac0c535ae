package replica

import (
	"cmp"
	"iter"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// pageSequenceCount is the number of consecutive sequences in one page.
const pageSequenceCount = 128

// preparedRecord is a slot of the prepared table.
type preparedRecord struct {
	// location is missing in an empty slot.
	location
	preparedAt time.Duration
	// offset is the record's sequence modulo pageSequenceCount.
	offset uint8
	// isCommitted is set once a partition refers to the record.
	isCommitted bool
	// next is the number of the attempt's record of another kind, or 0.
	next uint16
}

// markCommitted keeps the record's bytes in the log after its fence, and returns their location.
func (p *preparedRecord) markCommitted() location {
	p.isCommitted = true
	return p.location
}

func (p *preparedRecord) setLocation(stored location, now time.Duration) {
	p.location, p.preparedAt = stored, now
}

// preparedPage is dense even if the node stores only a small share of a lease's records.
type preparedPage struct {
	// first holds the number of a record of each sequence, or 0. A record's number is its index plus 1.
	first [pageSequenceCount]uint16
	// records is in the order of arrival.
	records []preparedRecord
}

// preparedLease holds the records of one lease.
type preparedLease struct {
	// numbers holds the first sequence of each of pages, divided by pageSequenceCount, in ascending order.
	numbers []uint64
	pages   []*preparedPage
}

type pageID struct {
	lease  protocol.LeaseID
	number uint64
}

// preparedTable locates the records whose attempts are not fenced yet.
type preparedTable struct {
	// leaseIDs holds the ID of each of leases, in ascending order.
	leaseIDs    []protocol.LeaseID
	leases      []preparedLease
	recordCount int
	// recentPage, unless it is nil, is the page recentID. Prepares and commits arrive in runs of one lease.
	recentID   pageID
	recentPage *preparedPage
	// fences is the newest lease table that was applied.
	fences protocol.Fences
}

func getPageID(attempt protocol.AttemptID) pageID {
	return pageID{attempt.Lease, attempt.Sequence / pageSequenceCount}
}

// findPage returns nil if there is no page id.
func (t *preparedTable) findPage(id pageID) *preparedPage {
	if t.recentPage != nil && t.recentID == id {
		return t.recentPage
	}
	t.recentID, t.recentPage = id, nil
	if index, found := slices.BinarySearch(t.leaseIDs, id.lease); found {
		lease := &t.leases[index]
		if index, found = slices.BinarySearch(lease.numbers, id.number); found {
			t.recentPage = lease.pages[index]
		}
	}
	return t.recentPage
}

func (t *preparedTable) addPage(id pageID) *preparedPage {
	index, found := slices.BinarySearch(t.leaseIDs, id.lease)
	if !found {
		t.leaseIDs, t.leases = slices.Insert(t.leaseIDs, index, id.lease), slices.Insert(t.leases, index, preparedLease{})
	}
	lease, page := &t.leases[index], new(preparedPage)
	if index, _ = slices.BinarySearch(lease.numbers, id.number); index > 0 {
		page.records = make([]preparedRecord, 0, len(lease.pages[index-1].records)*5/4)
	}
	lease.numbers, lease.pages = slices.Insert(lease.numbers, index, id.number), slices.Insert(lease.pages, index, page)
	return page
}

// prefetchRecords overlaps the cache misses of findRecord for up to prefetchCount commits.
func (t *preparedTable) prefetchRecords(commits []protocol.Commit) {
	var pages [prefetchCount]*preparedPage
	commits = commits[:min(len(commits), prefetchCount)]
	for index := range commits {
		pages[index] = t.findPage(getPageID(commits[index].Attempt))
	}
	var loaded uint64
	for index := range commits {
		if page := pages[index]; page != nil {
			record := &page.records[max(page.first[commits[index].Attempt.Sequence%pageSequenceCount], 1)-1]
			loaded += record.address + uint64(record.next)
		}
	}
	runtime.KeepAlive(loaded)
}

// findRecord returns the record that partition stores of attempt, or nil. The result is valid until the table changes.
func (t *preparedTable) findRecord(attempt protocol.AttemptID, partition protocol.PartitionID) *preparedRecord {
	if page := t.findPage(getPageID(attempt)); page != nil {
		for number := page.first[attempt.Sequence%pageSequenceCount]; number != 0; number = page.records[number-1].next {
			if record := &page.records[number-1]; record.servesPartition(partition) {
				return record
			}
		}
	}
	return nil
}

// reserveSlot returns the slot for the record of attempt with kind. If it is empty, the caller fills it.
func (t *preparedTable) reserveSlot(attempt protocol.AttemptID, kind protocol.RecordKind) *preparedRecord {
	page, offset := t.findPage(getPageID(attempt)), uint8(attempt.Sequence%pageSequenceCount)
	if page == nil {
		page = t.addPage(getPageID(attempt))
	}
	for number := page.first[offset]; number != 0; number = page.records[number-1].next {
		if record := &page.records[number-1]; record.scope.Kind == kind && !record.isMissing() {
			return record
		}
	}
	page.records = append(page.records, preparedRecord{offset: offset, next: page.first[offset]})
	page.first[offset] = uint16(len(page.records))
	t.recordCount++
	return &page.records[len(page.records)-1]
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
// It returns the number of leases that had such a record.
func (t *preparedTable) removeFenced(fences *protocol.Fences, visit func(*preparedRecord)) (activeLeaseCount int) {
	t.fences, t.recentPage = *fences, nil
	keptCount := 0
	for index, id := range t.leaseIDs {
		lease := t.leases[index]
		removedCount := lease.removeRecords(t.getWatermark(id), visit)
		t.recordCount -= removedCount
		activeLeaseCount += min(removedCount, 1)
		if len(lease.pages) > 0 {
			t.leaseIDs[keptCount], t.leases[keptCount] = id, lease
			keptCount++
		}
	}
	t.leaseIDs, t.leases = t.leaseIDs[:keptCount], slices.Delete(t.leases, keptCount, len(t.leases))
	return activeLeaseCount
}

// removeRecords removes each record below watermark after passing it to visit.
func (l *preparedLease) removeRecords(watermark uint64, visit func(*preparedRecord)) (removedCount int) {
	for pageIndex := 0; pageIndex < len(l.pages) && l.numbers[pageIndex]*pageSequenceCount < watermark; pageIndex++ {
		records, fencedCount := l.pages[pageIndex].records, watermark-l.numbers[pageIndex]*pageSequenceCount
		for index := range records {
			if record := &records[index]; uint64(record.offset) < fencedCount && !record.isMissing() {
				visit(record)
				record.location = location{}
				removedCount++
			}
		}
	}
	emptyCount, _ := slices.BinarySearch(l.numbers, watermark/pageSequenceCount)
	l.numbers, l.pages = slices.Delete(l.numbers, 0, emptyCount), slices.Delete(l.pages, 0, emptyCount)
	return removedCount
}

// listRecords yields all records in a deterministic order.
func (t *preparedTable) listRecords() iter.Seq2[protocol.AttemptID, *preparedRecord] {
	return func(yield func(protocol.AttemptID, *preparedRecord) bool) {
		for leaseIndex, lease := range t.leases {
			for pageIndex, page := range lease.pages {
				for index := range page.records {
					record := &page.records[index]
					attempt := protocol.AttemptID{Lease: t.leaseIDs[leaseIndex], Sequence: lease.numbers[pageIndex]*pageSequenceCount + uint64(record.offset)}
					if !record.isMissing() && !yield(attempt, record) {
						return
					}
				}
			}
		}
	}
}
