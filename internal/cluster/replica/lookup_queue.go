package replica

import (
	"container/heap"
	"slices"
	"time"
)

// lookupQueue holds the lookups of one partition until a task takes them. Apart
// from removeLookups, no method visits a lookup that it does not add or return.
type lookupQueue struct {
	// ready[start:] need no further commit, and are in the order in which they became ready.
	ready []waitingLookup
	start int
	// blocked wait for the partition to apply their position.
	blocked lookupHeap
	// maxPosition is the highest position in blocked, or 0 if that is empty.
	maxPosition uint64
}

func (q *lookupQueue) getLength() int { return len(q.ready) - q.start + len(q.blocked) }

func (q *lookupQueue) addLookup(lookup waitingLookup, applied uint64) {
	if lookup.position <= applied {
		q.ready = append(q.ready, lookup)
		return
	}
	q.blocked, q.maxPosition = append(q.blocked, lookup), max(q.maxPosition, lookup.position)
	heap.Fix(&q.blocked, len(q.blocked)-1)
}

// hasRunnable reports whether takeLookups would return a lookup.
func (q *lookupQueue) hasRunnable(applied uint64) bool {
	return q.start < len(q.ready) || len(q.blocked) > 0 && q.blocked[0].position <= applied
}

// takeLookups appends to taken the oldest lookups that need at most applied, up to maxCount.
func (q *lookupQueue) takeLookups(taken []waitingLookup, applied uint64, maxCount int) []waitingLookup {
	if q.start > len(q.ready)/2 {
		q.ready, q.start = slices.Delete(q.ready, 0, q.start), 0
	}
	for len(q.blocked) > 0 && q.blocked[0].position <= applied {
		q.ready = append(q.ready, q.blocked[0])
		heap.Pop(&q.blocked)
	}
	if len(q.blocked) == 0 {
		q.maxPosition = 0
	}
	oldest := q.ready[q.start:min(q.start+maxCount, len(q.ready))]
	taken, q.start = append(taken, oldest...), q.start+len(oldest)
	clear(oldest)
	return taken
}

// returnLookups puts lookups of the latest takeLookups back at the front.
func (q *lookupQueue) returnLookups(lookups []waitingLookup, applied uint64) {
	for _, lookup := range slices.Backward(lookups) {
		if lookup.position > applied {
			q.addLookup(lookup, applied)
		} else {
			q.start--
			q.ready[q.start] = lookup
		}
	}
}

// removeLookups visits all lookups, and returns those that isRemoved selects.
func (q *lookupQueue) removeLookups(isRemoved func(waitingLookup) bool) (removed []waitingLookup) {
	moveIfSelected := func(lookup waitingLookup) bool {
		if !isRemoved(lookup) {
			return false
		}
		removed = append(removed, lookup)
		return true
	}
	q.ready = q.ready[:q.start+len(slices.DeleteFunc(q.ready[q.start:], moveIfSelected))]
	q.blocked, q.maxPosition = slices.DeleteFunc(q.blocked, moveIfSelected), 0
	heap.Init(&q.blocked)
	for index := range q.blocked {
		q.maxPosition = max(q.maxPosition, q.blocked[index].position)
	}
	return removed
}

// getDelay returns how long the next lookup has waited.
func (q *lookupQueue) getDelay(now time.Duration) time.Duration {
	switch {
	case q.start < len(q.ready):
		return now - q.ready[q.start].reply.receivedAt
	case len(q.blocked) > 0:
		return now - q.blocked[0].reply.receivedAt
	}
	return 0
}

// lookupHeap implements heap.Interface, by position. Pop returns nil, since the element would be allocated.
type lookupHeap []waitingLookup

func (h *lookupHeap) Len() int           { return len(*h) }
func (h *lookupHeap) Less(i, j int) bool { return (*h)[i].position < (*h)[j].position }
func (h *lookupHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *lookupHeap) Push(lookup any)    { *h = append(*h, lookup.(waitingLookup)) }

func (h *lookupHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
