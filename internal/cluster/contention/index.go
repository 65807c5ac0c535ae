package contention

import (
	"slices"
	"unsafe"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

const (
	// Few locks share a chain, even at maxLockCount.
	chainCount = 2 * maxLockCount
	// chainsPerFilter adjacent chains share one element of lockIndex.filters.
	chainsPerFilter = 4
	// prefetchGroupLength is the number of requests or operations that are prefetched together.
	prefetchGroupLength = 32
)

// lockIndex is a hash table of locks. The leader's loop misses the cache on nearly
// every access to it, and unlike a map it lets a batch overlap those misses.
type lockIndex struct {
	// chains and filters are nil until the first lock is added.
	chains *[chainCount]*lock
	// filters has the signatures of the locks in its chains. Most names have no lock, and need only this far smaller array.
	filters *[chainCount / chainsPerFilter]uint16
	count   int
}

func getSignature(name protocol.Fingerprint) uint16 { return 1<<(name.Low>>60) | 1<<(name.Low>>56%16) }

func (x *lockIndex) getFilter(name protocol.Fingerprint) *uint16 {
	return &x.filters[name.Low%chainCount/chainsPerFilter]
}

// mayHaveLock requires that count is not 0.
func (x *lockIndex) mayHaveLock(name protocol.Fingerprint) bool {
	return getSignature(name)&^*x.getFilter(name) == 0
}

// findLock returns the lock with name, or nil.
func (x *lockIndex) findLock(name protocol.Fingerprint) *lock {
	if x.count == 0 || !x.mayHaveLock(name) {
		return nil
	}
	l := x.chains[name.Low%chainCount]
	for l != nil && l.name != name {
		l = l.next
	}
	return l
}

func (x *lockIndex) addLock(added *lock) {
	if x.chains == nil {
		x.chains, x.filters = new([chainCount]*lock), new([chainCount / chainsPerFilter]uint16)
	}
	first := &x.chains[added.name.Low%chainCount]
	added.next, *first = *first, added
	*x.getFilter(added.name) |= getSignature(added.name)
	x.count++
}

func (x *lockIndex) removeLock(removed *lock) {
	filter := x.getFilter(removed.name)
	*filter = 0
	for index := range uint64(chainsPerFilter) {
		for link := &x.chains[removed.name.Low%chainCount^index]; *link != nil; {
			if l := *link; l == removed {
				*link = l.next
			} else {
				link, *filter = &l.next, *filter|getSignature(l.name)
			}
		}
	}
	x.count--
}

// prefetchLocks starts to load the locks that names probably have. Each loop has independent loads, which keeps many in flight.
func (x *lockIndex) prefetchLocks(names []protocol.Fingerprint) {
	for _, name := range names {
		prefetch.StartLine(prefetch.GetAddress(&x.chains[name.Low%chainCount]))
		prefetch.StartLine(prefetch.GetAddress(x.getFilter(name)))
	}
	for _, name := range names {
		if l := x.chains[name.Low%chainCount]; l != nil {
			prefetch.StartRange(prefetch.GetAddress(l), unsafe.Offsetof(l.enqueuedAt))
		}
	}
}

// Prefetch is a hint that events with tags are decided next.
func (t *Table) Prefetch(tags []protocol.EncodedName) {
	if t.locks.count > 0 {
		t.prefetched = t.prefetched[:0]
		t.selectNames(tags)
		t.locks.prefetchLocks(t.prefetched)
	}
}

// selectNames adds those of tags that may have a lock to t.prefetched. It has no branch that waits for a filter.
func (t *Table) selectNames(tags []protocol.EncodedName) {
	count := len(t.prefetched)
	names := slices.Grow(t.prefetched, len(tags))[:count+len(tags)]
	for index := range tags {
		name := tags[index].Decode()
		if names[count] = name; t.locks.mayHaveLock(name) {
			count++
		}
	}
	t.prefetched = names[:count]
}

// AppendFilterAddresses appends those that FindLockedRows loads for tags.
func (t *Table) AppendFilterAddresses(addresses []uintptr, tags []protocol.EncodedName) []uintptr {
	for index := 0; index < len(tags) && t.locks.count > 0; index++ {
		addresses = append(addresses, prefetch.GetAddress(t.locks.getFilter(tags[index].Decode())))
	}
	return addresses
}

// FindLockedRows sets the elements of mayMeetLock for the rows of c. The others need neither AdmitsChainRow nor RecordChainRow.
func (t *Table) FindLockedRows(lease protocol.LeaseID, c *protocol.ChainRows, mayMeetLock *[protocol.MaxChainRowCount]bool) {
	if t.locks.count == 0 {
		clear(mayMeetLock[:len(c.Rows)])
		return
	}
	for index := range c.Rows {
		row := &c.Rows[index]
		shape, tags := c.GetShape(row), c.GetEventTags(row)
		// Each of these differences has its high bit set if the filter has the signature.
		found := uint64(getSignature(shape.EventType)&^*t.locks.getFilter(shape.EventType)) - 1
		for tagIndex := range tags {
			name := tags[tagIndex].Decode()
			found |= uint64(getSignature(name)&^*t.locks.getFilter(name)) - 1
		}
		mayMeetLock[index] = int64(found) < 0
	}
	t.prefetched = t.prefetched[:0]
	for index := range c.Rows {
		if row := &c.Rows[index]; c.GetShape(row).EndsHold {
			mayMeetLock[index] = true
			prefetch.StartLinePair(prefetch.GetAddress(*t.handoffs.getChain(lease, row.Sequence)))
		}
		if mayMeetLock[index] {
			t.selectNames(c.GetEventTags(&c.Rows[index]))
		}
	}
	t.locks.prefetchLocks(t.prefetched)
}

// CountUnlocked returns how many of the first maxCount requests of run precede one that may name a lock.
// Their commits need neither MustWait nor RecordVerdict.
func (t *Table) CountUnlocked(run *protocol.RequestRun, maxCount int) int {
	if t.locks.count == 0 {
		return maxCount
	}
	for count, tags := 0, run.Tags; count < maxCount; count++ {
		shape := run.GetShape(&run.Summaries[count])
		if int(shape.TagCount) > len(tags) || shape.HasTaglessGuard && t.retryHoldCount > 0 || t.locks.findLock(shape.EventType) != nil {
			return count
		}
		for index := range shape.TagCount {
			if t.locks.findLock(tags[index].Decode()) != nil {
				return count
			}
		}
		tags = tags[shape.TagCount:]
	}
	return maxCount
}

func (t *Table) prefetchOperations(operations []protocol.LockOperation) {
	if t.locks.count == 0 {
		return
	}
	names := make([]protocol.Fingerprint, 0, prefetchGroupLength)
	for index := range operations {
		names = append(names, operations[index].Name)
	}
	for _, spare := range t.spareClaims[max(len(t.spareClaims)-len(operations)/2, 0):] {
		prefetch.StartValue(spare)
	}
	t.locks.prefetchLocks(names)
	for index := range operations {
		if operation := &operations[index]; operation.Kind == protocol.LockRelease {
			if l := t.locks.findLock(operation.Name); l != nil && l.holder != nil {
				prefetch.StartValue(l.holder)
			}
		}
	}
}

// handoffIndex is a hash table of the undecided handoffs. Those of one batch are neighbors, unlike in a map.
type handoffIndex [1 << 13]*handoff

func (x *handoffIndex) getChain(lease protocol.LeaseID, sequence uint64) **handoff {
	const leaseStride, sequencesPerChain = 5063, 2
	return &x[(uint64(lease)*leaseStride+sequence/sequencesPerChain)%uint64(len(x))]
}

// findLink returns the pointer to the handoff of an attempt, or the nil pointer that ends its chain.
func (x *handoffIndex) findLink(lease protocol.LeaseID, sequence uint64) **handoff {
	link := x.getChain(lease, sequence)
	for h := *link; h != nil && (h.sequence != sequence || h.chain.lease != lease); h = *link {
		link = &h.next
	}
	return link
}
