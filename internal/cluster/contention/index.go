package contention

import (
	"runtime"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	bucketCount = maxLockCount / 2
	// prefetchGroupLength is the number of requests or operations that are prefetched together.
	prefetchGroupLength   = 32
	prefetchedChainLength = 3
)

// lockIndex is a hash table of locks. The leader's loop misses the cache on nearly
// every access to it, and unlike a map it lets a batch overlap those misses.
type lockIndex struct {
	// buckets is nil until the first lock is added.
	buckets *[bucketCount]bucket
	count   int
}

type bucket struct {
	first *lock
	// signatures has a bit for each lock in the chain, so an absent name rarely loads one.
	signatures uint64
}

func getSignature(name protocol.Fingerprint) uint64 { return 1 << (name.Low >> 58) }

// findChain returns a chain that holds the lock with name if there is one. It requires that count is not 0.
func (x *lockIndex) findChain(name protocol.Fingerprint) *lock {
	if b := &x.buckets[name.Low%bucketCount]; b.signatures&getSignature(name) != 0 {
		return b.first
	}
	return nil
}

// findLock returns the lock with name, or nil.
func (x *lockIndex) findLock(name protocol.Fingerprint) *lock {
	if x.count == 0 {
		return nil
	}
	l := x.findChain(name)
	for l != nil && l.name != name {
		l = l.next
	}
	return l
}

func (x *lockIndex) addLock(added *lock) {
	if x.buckets == nil {
		x.buckets = new([bucketCount]bucket)
	}
	b := &x.buckets[added.name.Low%bucketCount]
	added.next, b.first, b.signatures = b.first, added, b.signatures|getSignature(added.name)
	x.count++
}

func (x *lockIndex) removeLock(removed *lock) {
	b := &x.buckets[removed.name.Low%bucketCount]
	b.signatures = 0
	for link := &b.first; *link != nil; {
		if l := *link; l == removed {
			*link = l.next
		} else {
			link, b.signatures = &l.next, b.signatures|getSignature(l.name)
		}
	}
	x.count--
}

// prefetchNames loads the buckets of names, then their locks, and then what those point to.
// Each loop has independent loads and few unpredictable branches, which keeps many loads in flight.
func (x *lockIndex) prefetchNames(names []protocol.Fingerprint) {
	var checksum uint64
	for _, name := range names {
		checksum += x.buckets[name.Low%bucketCount].signatures
	}
	locks := make([]*lock, 0, 2*prefetchGroupLength)
	for _, name := range names {
		if l := x.findChain(name); l != nil {
			names[len(locks)], locks = name, append(locks, l)
		}
	}
	for range prefetchedChainLength {
		for _, l := range locks {
			checksum += l.name.High + l.changedAt + l.round + l.note.token + uint64(l.enqueuedAt)
		}
		for index, l := range locks {
			if l.name != names[index] && l.next != nil {
				locks[index] = l.next
			}
		}
	}
	for _, l := range locks {
		if holder := l.holder; holder != nil {
			checksum += uint64(holder.kind) + uint64(holder.deadline) + holder.firstCommit + holder.inlineMember[0].id
		} else if len(l.draining) > 0 {
			checksum += l.draining[0].sequence + uint64(len(l.draining[0].followers))
		} else if len(l.note.data) > 0 {
			checksum += uint64(l.note.data[0])
		}
	}
	runtime.KeepAlive(checksum)
}

// Prefetch is a hint that events with tags are decided next.
func (t *Table) Prefetch(tags []protocol.EncodedName) {
	if t.locks.count == 0 {
		return
	}
	t.prefetched = t.prefetched[:0]
	for index := range tags {
		t.prefetched = append(t.prefetched, tags[index].Decode())
	}
	t.locks.prefetchNames(t.prefetched)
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
	t.locks.prefetchNames(names)
}

// handoffIndex is a hash table of the undecided handoffs. Those of one batch are neighbors, unlike in a map.
type handoffIndex [1 << 13]*handoff

// findLink returns the pointer to the handoff of an attempt, or the nil pointer that ends its chain.
func (x *handoffIndex) findLink(lease protocol.LeaseID, sequence uint64) **handoff {
	const leaseStride, sequencesPerChain = 5063, 2
	link := &x[(uint64(lease)*leaseStride+sequence/sequencesPerChain)%uint64(len(x))]
	for h := *link; h != nil && (h.sequence != sequence || h.chain.lease != lease); h = *link {
		link = &h.next
	}
	return link
}
