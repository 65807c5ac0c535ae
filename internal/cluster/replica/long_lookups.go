package replica

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/index"
)

// This file keeps expensive lookups from delaying the others. Go has no priorities, and a task
// holds the index of its partitions, so the only way is to start few of them at a time.
//
// A lookup is long if its request shows that, or if it has not finished within
// protocol.ShortLookupWork. It then waits in one queue for the whole node. Each lookup is at most
// one slice of a scan, and its gateway sends the next slice to the back of the queue.
// See journal/long-lookups.md.

const (
	// sliceWork, a few milliseconds, is the work of a lookup that reaches the index's bound.
	sliceWork = index.DefaultMaxScanPostings
	// maxWaitingLongLookups bounds the queue. Further lookups are answered as unavailable.
	maxWaitingLongLookups = 8192
	// coresPerSlice sets the share of the processor that long lookups get.
	coresPerSlice = 4
	// After stalledSliceDelay without an admission the running lookups wait for the disk, so another starts.
	stalledSliceDelay = 50 * time.Millisecond
)

// longLookupQueue admits long lookups to the queues of their partitions.
type longLookupQueue struct {
	// waiting need no further commit, and are sorted by getDueTime.
	waiting []waitingLookup
	// runningWork is the work of the admitted lookups that have no result yet.
	runningWork int
	admittedAt  time.Duration
}

// getDueTime lets a small lookup pass large ones, for up to half of their timeout.
func (l *waitingLookup) getDueTime() time.Duration {
	return l.reply.receivedAt + time.Duration(l.longWork)*lookupTimeout/2/sliceWork
}

func (q *longLookupQueue) addLookup(lookup waitingLookup) {
	index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].getDueTime() > lookup.getDueTime() })
	q.waiting = slices.Insert(q.waiting, index, lookup)
}

// admitLongLookups also refuses those that have timed out.
func (s *scanQueue) admitLongLookups() {
	q := &s.longLookups
	for len(q.waiting) > 0 {
		lookup := q.waiting[0]
		p := s.findPartition(lookup.request.Partition)
		switch {
		case p == nil || !p.canAnswer(lookup.position) || s.now >= lookup.reply.receivedAt+lookupTimeout:
			s.replies.addResults(lookup.buildRefusal())
		case q.runningWork+lookup.longWork > sliceWork*max(s.config.CoreCount/coresPerSlice, 1) && s.now < q.admittedAt+stalledSliceDelay:
			return
		default:
			s.env.Probe("replica.long_lookup")
			q.runningWork, q.admittedAt, lookup.admittedBy = q.runningWork+lookup.longWork, s.now, q
			p.lookups.addLookup(lookup, p.applied)
			p.expectedEventCount += lookup.longWork
			s.requestFlush()
		}
		q.waiting[0], q.waiting = waitingLookup{}, q.waiting[1:]
	}
}

// shortenLookup returns request, or a copy that stops at protocol.ShortLookupWork if request could exceed that.
func shortenLookup(request, buffer *protocol.Lookup) *protocol.Lookup {
	maxEvents := max(protocol.ShortLookupWork/uint32(request.Group.GetMemberCount()), 1)
	switch tagCount := len(request.Item.Tags); {
	case tagCount > 1 && request.MaxPostings == 0:
		*buffer = *request
		buffer.MaxPostings = protocol.ShortLookupWork
	case tagCount == 1 && request.Kind != protocol.LookupTotal && (request.MaxEvents == 0 || request.MaxEvents > maxEvents):
		*buffer = *request
		buffer.MaxEvents = maxEvents
	default:
		return request
	}
	return buffer
}

// estimateSliceWork counts the candidates of a request with tags that has turned out long.
func estimateSliceWork(source *index.Index, request *protocol.Lookup, applied uint64) int {
	item := protocol.Item{Types: request.Item.Types, Tags: request.Item.Tags[:1]}
	// The lookup itself reports any damage.
	candidates, _ := source.ExecuteLookup(&protocol.Lookup{Kind: protocol.LookupTotal, Item: item, After: request.After, Through: request.Through}, applied, nil)
	work := min(cmp.Or(candidates.Total.Count, sliceWork), sliceWork)
	if len(request.Item.Tags) == 1 && request.Group == nil && request.MaxEvents != 0 {
		work = min(work, uint64(request.MaxEvents))
	}
	return int(work)
}

// estimateKnownWork returns the work of a request that is certain to be long, and otherwise 0.
func estimateKnownWork(request *protocol.Lookup, partitionCount int) int {
	work := min(request.EstimateLongWork(partitionCount), sliceWork)
	if request.Kind == protocol.LookupRecords && !request.Summarizes {
		return max(work, minScanWork) // Only a scan verifies whole records.
	}
	return work
}
