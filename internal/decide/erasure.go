package decide

import "github.com/wildgate/tagstore/dcb"

// Reads and conditions include erasures. So no member commits on a version that precedes a tombstone of
// its item, and no position passes a tombstone unless the version lacks the data that it has erased.

// discardState ends a read that has found a new tombstone or follows a foldFailure, and folds item from the start of the log again.
func (s *itemStore) discardState(item *entry) {
	if item.staleAt = s.clock; len(item.tentative) > 0 {
		// They will conflict with the tombstone, and another read follows.
		s.endFolding(item)
		return
	}
	s.recordProbe("decide.state_erased")
	item.discardedAt = s.takeStamp()
	item.committed, item.changedAt, item.position, item.checkpoints = version{state: item.Fold.Initial}, 0, 0, nil
	if item.copies != nil {
		// The open batch and itemStore.unfolded may refer to the copies.
		*item.copies = stateCopies{isQueued: item.copies.isQueued}
	}
	if set := item.watchSet; set != nil {
		// The watches will get each event again.
		set.after, set.eventCount = 0, 0
		for _, w := range set.watches {
			w.events = nil
		}
	}
	item.isReading, item.isInsidePage = false, false
	s.requestRead(item, true)
}

// recordTombstones runs before the version with nextID, which counts tombstones, becomes the committed one.
func (s *itemStore) recordTombstones(item *entry, tombstones []FoldEvent, nextID uint64) {
	for _, tombstone := range tombstones {
		// The stored versions of narrow items may have the erased data.
		s.filter.addEvent(item, tombstone.Event, nextID)
		if item.copies != nil && item.copies.committed != nil {
			// The unfolded events of the copy no longer give its event count.
			item.copies.committed.position = 0
		}
	}
}

// foldFailure is the error of a fold on a state whose events were all read after discardedAt. It answers only the decisions that
// arrived before that stamp. The state may have data that was erased before a later one arrived, by a tombstone beyond the failing event.
type foldFailure struct {
	err         error
	discardedAt uint64
	// hasLaterDecision makes the next read discard that state.
	hasLaterDecision bool
}

// recordFoldFailure reports false if err, the error of the slot of source, is final for all decisions that need the slot.
func (s *itemStore) recordFoldFailure(source *slotSource, err error) bool {
	item := source.entry
	if owner := item.checkpointOwner; owner != nil {
		// The checkpoint may have erased data, so the refold starts again without it.
		if owner.copies.lastImmutable = (checkpoint{}); owner.copies.committed != nil && owner.copies.committed.refold == item {
			owner.copies.committed = nil
		}
		s.wakeWaiters(item)
		return true
	}
	if item.before != 0 || len(item.tentative) > 0 || dcb.GetCode(err).IsTransient() {
		return false
	}
	item.foldFailure = &foldFailure{err: err, discardedAt: source.discardedAt}
	s.wakeWaiters(item)
	return true
}

// checkFoldFailure returns the error of a fold of item that answers d, or nil.
func (s *itemStore) checkFoldFailure(item *entry, d *decision) error {
	switch failure := item.foldFailure; {
	case failure == nil:
	case d.arrivedAt < failure.discardedAt:
		return failure.err
	case failure.discardedAt == item.discardedAt && !failure.hasLaterDecision:
		failure.hasLaterDecision, item.staleAt = true, s.clock
	}
	return nil
}

func (item *entry) needsDiscard() bool {
	return item.foldFailure != nil && item.foldFailure.hasLaterDecision && item.foldFailure.discardedAt == item.discardedAt
}
