// Package window implements the conflict window: the sequencer leader's index
// of the latest events, against which it decides commit requests.
package window

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

const (
	// maxCapacity keeps the distance between live postings within a link's range.
	maxCapacity = 1 << 27
	// postingsPerEvent is the budget per event of capacity. An event takes one
	// posting for its type and one per tag.
	postingsPerEvent = 7
	// maxSummedMagnitude keeps the sum over a window within 63 bits.
	maxSummedMagnitude = 1 << 34
	// evictionDivisor makes a full window evict that part of its capacity at once.
	evictionDivisor = 1 << 11
	// maxAppendPostings is the number of postings of the largest legal append.
	maxAppendPostings = dcb.MaxAppendEvents * (1 + dcb.MaxEventTags)
)

// boundary describes the events since the window was created, through one position.
type boundary struct {
	// quantityLow and quantityHigh are as in protocol.Total.
	quantityLow  uint64
	quantityHigh int64
	// magnitude sums the absolute quantities, except the ones above maxSummedMagnitude. It may wrap.
	magnitude uint64
	// postingIndex and keyIndex are the low bits of the ends of the two posting tables.
	postingIndex, keyIndex uint32
}

// Window indexes the events in (Start, Head]. It is not safe for concurrent use.
type Window struct {
	// capacity is below maxCapacity until the hash tables have grown.
	capacity, maxCapacity uint64
	isGrowing             bool
	// boundaries is indexed by position, and holds [Start, Head]. last is the one at Head.
	boundaries ring[boundary]
	last       *boundary
	// postings holds types and tags. Keys are separate, so that none shares the chain of a hot tag.
	postings, keys postingTable
	caches         listCaches
	histories      tagHistories
	// collected is the result of collectPostings.
	collected []uint32
	// walkCredit was that of collectPostings when the postings ended at creditedIndex.
	walkCredit, creditedIndex uint64
	// runKeys and runNames belong to CommitRun.
	runKeys, runNames runLinks
	// PrefetchQueue is advanced by every check.
	PrefetchQueue prefetch.Queue
	// unsummedPosition is the latest event that boundary.magnitude lacks.
	unsummedPosition uint64
	// tombstonePosition is that of the latest tombstone, or 0.
	tombstonePosition uint64
	// scanCost measures the work on the current request. Beyond ScanLimit, its verdict is VerdictRetry.
	scanCost  uint64
	ScanLimit uint64
	// KeyAfter is protocol.RestoredAppend.KeyAfter of the current request.
	KeyAfter uint64
	// excessIntersectionCost is the part of the running intersectionCost that the events before the current request have not returned.
	intersectionCost, excessIntersectionCost uint64
}

// New returns an empty window at position head. It retains about the latest capacity
// events, or fewer before GrowIfDue has completed or if they average more than
// six tags. When full it takes 152 bytes per event of capacity and 36 per tag,
// and about 100 more for each tag or type whose totals are cached.
func New(head uint64, capacity int) *Window {
	capacity = min(max(capacity, 1), maxCapacity)
	// The rings have capacity for one more append, because eviction follows insertion.
	w := &Window{
		capacity:    uint64(min(capacity, initialCapacity)),
		maxCapacity: uint64(capacity),
		boundaries:  newRing[boundary](head, capacity+1+dcb.MaxAppendEvents),
		postings:    newPostingTable(capacity*postingsPerEvent + maxAppendPostings),
		keys:        newPostingTable(capacity + 1),
		caches:      listCaches{byList: map[protocol.Fingerprint]*listCache{}},
		histories:   newTagHistories(capacity),
		ScanLimit:   DefaultScanLimit,
	}
	tables := allocateHashTables(w.capacity)
	w.postings.slots, w.keys.slots = tables.postings, tables.keys
	w.last = w.boundaries.pushElement()
	w.last.postingIndex, w.last.keyIndex = uint32(w.postings.end), uint32(w.keys.end)
	return w
}

// getTotalThrough returns a total that grows by each event.
func (w *Window) getTotalThrough(position uint64) protocol.Total {
	through := w.boundaries.getElement(position)
	return protocol.Total{Count: position, QuantityLow: through.quantityLow, QuantityHigh: through.quantityHigh}
}

// Start returns the lowest checked position that the window can extend.
func (w *Window) Start() uint64 { return w.boundaries.start }

// Head returns the position of the latest event.
func (w *Window) Head() uint64 { return w.boundaries.end - 1 }

// Check reports whether request may commit at the head, and otherwise sets
// refusal. The request must respect the size limits of package dcb.
func (w *Window) Check(request *protocol.CommitRequest, dependenciesCommitted bool, refusal *protocol.Verdict) bool {
	w.PrefetchQueue.StartBurst()
	// The key comes first: any refusal would be wrong for an append that has
	// already committed, and a guard could fail on that append's own events.
	if !w.CheckKey(request, refusal) {
		return false
	}
	if !dependenciesCommitted {
		*refusal = protocol.Verdict{Code: protocol.VerdictDependencyFailed}
		return false
	}
	if !w.checkGuards(request, refusal) {
		return false
	}
	if len(request.Partitions) == 0 && len(request.Events) > 0 {
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry}
		return false
	}
	return true
}

// Commit inserts the events of request, which has just passed Check, at the next
// positions. No event may repeat a tag. The window does not retain request.
func (w *Window) Commit(request *protocol.CommitRequest) (firstPosition uint64) {
	firstPosition = w.Head() + 1
	if len(request.Events) > 0 {
		w.insertAppend(request)
		if w.isOverfull(0) {
			w.evictEvents()
		}
	}
	return firstPosition
}

// BoundLatestPosition returns a position, at most Head, that no event with the tag or type name follows.
func (w *Window) BoundLatestPosition(name protocol.Fingerprint) uint64 {
	if latest := w.postings.findLatest(name); latest != nil {
		return latest.getPosition()
	}
	return w.Start()
}

// CheckKey reports whether the key of request is certainly unused at the head,
// and otherwise sets refusal.
func (w *Window) CheckKey(request *protocol.CommitRequest, refusal *protocol.Verdict) bool {
	if request.KeyChecked < w.Start() {
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry}
		return false
	}
	if original := w.keys.findLatest(request.Key); original != nil && original.getPosition() > w.KeyAfter {
		if uint64(original.value) != request.Digest {
			*refusal = protocol.Verdict{Code: protocol.VerdictKeyReused, Position: original.getPosition()}
			return false
		}
		*refusal = protocol.Verdict{Code: protocol.VerdictDuplicate, Position: original.getPosition()}
		return false
	}
	// A key that committed at or before KeyChecked would be hidden from its resends.
	if request.KeyChecked > w.Head() {
		*refusal = protocol.Verdict{Code: protocol.VerdictBeyondHead, Position: w.Head()}
		return false
	}
	return true
}

func (w *Window) checkGuards(request *protocol.CommitRequest, refusal *protocol.Verdict) bool {
	reachesWindow := true
	for index := range request.Guards {
		checked := request.Guards[index].Checked
		if checked > w.Head() {
			*refusal = protocol.Verdict{Code: protocol.VerdictBeyondHead, Position: w.Head(), GuardIndex: uint32(index)}
			return false
		}
		reachesWindow = reachesWindow && checked >= w.Start()
	}
	if !reachesWindow {
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry}
		return false
	}
	w.resetScanCost()
	for index := range request.Guards {
		guard := &request.Guards[index]
		if guard.IsLimit && w.hasCapacityForAllEvents(guard) || w.lacksTombstones(guard) || w.hasShortChain(guard) || w.lacksTag(guard) || w.lacksTypes(guard) {
			continue
		}
		recent := w.matchItem(&guard.Item, guard.Checked)
		if w.scanCost > w.ScanLimit {
			*refusal = protocol.Verdict{Code: protocol.VerdictRetry, Position: w.Head()}
			return false
		}
		total := guard.Base.Add(recent.total)
		if !guard.Admits(total) {
			*refusal = protocol.Verdict{Code: protocol.VerdictGuardFailed, Position: recent.latestPosition, GuardIndex: uint32(index), Total: total}
			if guard.IsLimit && request.IsProvisional {
				w.addTotals(request.Guards, refusal)
			}
			return false
		}
	}
	return true
}

// addTotals gives refusal the totals of all limits among guards, or replaces it if they cost too much.
func (w *Window) addTotals(guards []protocol.Guard, refusal *protocol.Verdict) {
	refusal.Position, refusal.Totals = w.Head(), make([]protocol.Total, 0, len(guards))
	for index := range guards {
		if guard := &guards[index]; index == int(refusal.GuardIndex) {
			refusal.Totals = append(refusal.Totals, refusal.Total)
		} else if guard.IsLimit {
			refusal.Totals = append(refusal.Totals, guard.Base.Add(w.matchItem(&guard.Item, guard.Checked).total))
		}
	}
	if isComplete := w.scanCost <= w.ScanLimit; !isComplete {
		*refusal = protocol.Verdict{Code: protocol.VerdictRetry, Position: w.Head()}
	}
}

// hasCapacityForAllEvents reports whether a limit holds whichever of the recent events match it.
// That needs no posting, and is true of most limits until they are nearly reached.
func (w *Window) hasCapacityForAllEvents(limit *protocol.Guard) bool {
	base, fits := limit.Base.Narrow()
	if !fits || limit.Checked < w.unsummedPosition || base.Count > limit.MaxCount || w.Head()-limit.Checked > limit.MaxCount-base.Count ||
		base.Count < limit.MinCount || base.Quantity < limit.MinQuantity || base.Quantity > limit.MaxQuantity {
		return false
	}
	magnitude := w.last.magnitude - w.boundaries.getElement(limit.Checked).magnitude
	return magnitude <= min(uint64(limit.MaxQuantity-base.Quantity), uint64(base.Quantity-limit.MinQuantity))
}

func (w *Window) insertAppend(request *protocol.CommitRequest) {
	w.keys.insertPosting(request.Key, w.boundaries.end<<8, int64(request.Digest))
	for index := range request.Events {
		event, location := &request.Events[index], w.boundaries.end<<8
		w.postings.insertPosting(event.Type, location, event.Quantity)
		for _, tag := range event.Tags {
			location++
			w.insertTag(tag, location, event.Quantity)
		}
		if w.pushBoundary(event.Quantity); event.Type.IsErasureType() {
			w.tombstonePosition = w.Head()
		}
	}
}

func (w *Window) insertTag(tag protocol.Fingerprint, location uint64, quantity int64) {
	if w.postings.insertPosting(tag, location, quantity); w.caches.extended[tag.High%uint64(len(w.caches.extended))].list == tag {
		w.updateExtendedCaches(w.postings.end - 1)
	}
}

// pushBoundary advances the head by an event whose postings have been inserted.
func (w *Window) pushBoundary(quantity int64) {
	magnitude := uint64(max(quantity, -quantity))
	if magnitude > maxSummedMagnitude {
		magnitude, w.unsummedPosition = 0, w.Head()+1
	}
	next, previous := w.boundaries.pushElement(), w.last
	total := protocol.Total{QuantityLow: previous.quantityLow, QuantityHigh: previous.quantityHigh}.Add(protocol.NewTotal(quantity))
	next.quantityLow, next.quantityHigh, next.magnitude = total.QuantityLow, total.QuantityHigh, previous.magnitude+magnitude
	next.postingIndex, next.keyIndex, w.last = uint32(w.postings.end), uint32(w.keys.end), next
}

// isOverfull reports whether the window lacks capacity for spareCount further events.
func (w *Window) isOverfull(spareCount uint64) bool {
	return w.Head()-w.Start() > w.capacity-spareCount || w.postings.end-w.postings.start > (w.capacity-spareCount)*postingsPerEvent
}

func (w *Window) evictEvents() {
	// Only the budget of postings needs the boundaries in between.
	for spareCount := w.capacity / evictionDivisor; w.isOverfull(spareCount); {
		w.boundaries.start = max(w.Start()+1, w.Head()-min(w.Head(), w.capacity-spareCount))
		first := w.boundaries.getElement(w.Start())
		w.postings.start, w.keys.start = w.postings.widenIndex(first.postingIndex), w.keys.widenIndex(first.keyIndex)
	}
	// A full window has at least capacity postings, so it is swept at least twice per turnover.
	if w.postings.start-w.caches.sweptStart > w.capacity/2 {
		w.caches.sweptStart = w.postings.start
		w.caches.sweepCaches(w.Start())
		w.sweepHistories()
	}
}
